"""The first server is replaced, and cannot reach the standby at first. It says to run `stream carry-on`, which is done,
and a match is added there. Then the two can reach each other.

"What only the other server knew is unknown here until that returns", so both must then list both matches, or else
carry-on must have been refused. Control: the same on an old disk.
"""

import os
import shutil
import time
from pathlib import Path

from _serve import failed, join, pair, part, path, verdict, wait_for


def trial(tag, nth, is_empty):
    first, standby = pair(tag, nth)
    old = Path(path(f"{first.data}/streams.json")).read_bytes()
    wanted = {"final": first.add("final", tickets=True)["link"]}
    first.lose_power()
    shutil.rmtree(path(first.data))
    if not is_empty:
        os.mkdir(path(first.data))
        Path(path(f"{first.data}/streams.json")).write_bytes(old)
    part(first, standby)
    first.start()
    wait_for(lambda: first.call("GET", "streams")[0] == 503, 10)
    print(f"{tag}: {first.stream('list').stderr.strip()}")
    if first.stream("carry-on").returncode == 0:
        wanted["cup"] = first.add("cup", tickets=True)["link"]
    join(first, standby)

    def listed(server):
        return {it["name"]: it["link"] for it in server.call("GET", "streams")[1].get("streams", [])}

    has_met = wait_for(lambda: time.sleep(1) or listed(first) == listed(standby) == wanted, 25)
    lists = [sorted(listed(it)) for it in (first, standby)]
    first.kill(), standby.kill()
    return has_met, sorted(wanted), lists


results = {"old": trial("old", 1, False), "empty": trial("empty", 3, True)}
for tag, (_, wanted, lists) in results.items():
    print(
        f"an {tag} disk: {wanted} were confirmed. In the end the first server lists {lists[0]}, and the standby"
        f" {lists[1]}"
    )
if not results["old"][0]:
    failed("the control never agreed")
verdict(
    not results["empty"][0],
    "the two agree" if results["empty"][0] else "the two have different secrets, and can never agree",
)
