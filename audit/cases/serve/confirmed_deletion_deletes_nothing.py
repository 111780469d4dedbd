"""Review D5. An ended match's `key` has mode 644, as after a careless copy. Its recording is deleted by the API, which
must either do that or refuse. Control: mode 600.
"""

import os
import time

from _serve import Server, encode, failed, path, pictures_in, verdict

server, outcome = Server("lone", 1).start().ready(), {}
for name, mode in [("control", 0o600), ("copied", 0o644)]:
    match = server.add(name)
    encode(name + "-encoder", match, seconds=4).wait(30)
    server.stream("end", name)
    time.sleep(3)
    os.chmod(path(match["recording"] + "/key"), mode)
    done = server.stream("remove", name, "--delete-recording")
    time.sleep(5)
    outcome[name] = done.returncode == 0 and pictures_in(match["recording"])
    print(f"{done.stdout.strip()} Pictures left: {outcome[name]}")
if outcome["control"]:
    failed("the control was not deleted")
verdict(
    outcome["copied"], "the deletion was confirmed, and not done" if outcome["copied"] else "it was done or refused"
)
