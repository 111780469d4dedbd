"""Review D5. A match's encoder stops, and it is ended once it has gone idle. Its replay must say `is_over`.
Control: one that is ended at once.
"""

import json
import time

from _serve import Server, encode, failed, get, run, verdict

server = Server("lone", 1, "--rewind", "3h").start().ready()
encoders = [encode(name + "-encoder", server.add(name), seconds=5) for name in ("control", "idle")]
[it.wait(30) for it in encoders]
time.sleep(1)
server.stream("end", "control")
time.sleep(52)
server.stream("end", "idle")
time.sleep(3)


def replay(name):
    for _ in range(30):
        code, body = get(server.address, f"/{name}/rewind/lease?at=0&rendition=0")
        if code == 200:
            return json.loads(body)["is_over"], sum(it[1] for it in json.loads(body)["objects"])
        time.sleep(0.3)
    failed(f"{name} has no replay")


replays = {name: replay(name) for name in ("control", "idle")}
for name, (is_over, size) in replays.items():
    print(
        f"{name}: is_over is {is_over}, and its lease has {size} bytes."
        f" {run('verify', f'lone/streams/{name}').stdout.splitlines()[-2]}"
    )
if not replays["control"][0]:
    failed("the control has no end")
verdict(
    not replays["idle"][0],
    "the replay ends" if replays["idle"][0] else "the replay of an ended match says that it is not over",
)
