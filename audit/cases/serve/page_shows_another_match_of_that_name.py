"""Two ways in which /NAME/ answers for another match than the one that the name stands for.

A cup is added while the standby is down, and removed. A later cup is added and removed. A viewer with the later one's
link must learn that it is over, also after both servers are restarted. Control: the same viewer before the restarts.

A derby is added. The standby carries on from an older disk, and adds a derby too, which goes on air. "The name stands
for one that has begun", and "the API and the page still know it by its name".
"""

import time
from pathlib import Path

from _serve import Viewer, encode, failed, join, key_of, pair, part, path, verdict, wait_for

first, standby = pair("pair", 1)
standby.kill()
first.add("cup"), first.stream("remove", "cup")
standby.start().ready()
time.sleep(2)
cup = first.add("cup")
first.stream("remove", "cup")


def is_told(name):
    viewer = Viewer(name, cup["link"])
    return wait_for(lambda: viewer.process.poll() == 0, 25)


told = [is_told("before")]
for server in (first, standby):
    server.terminate(), server.start().ready()
told.append(is_told("after"))

file = Path(path(f"{standby.data}/streams.json"))
old = file.read_bytes()
first.add("derby")
part(first, standby, "reject with tcp reset")
standby.lose_power(), file.write_bytes(old), standby.start()
standby.stream("carry-on")
twin = standby.add("derby")
join(first, standby)
time.sleep(3)
encode("encoder", twin)
first.await_state("derby", "live")
time.sleep(3)
page = first.status("derby")
print(
    f"a viewer of the removed {cup['id']} is told that it is over: {told[0]} before the restarts, and {told[1]} after"
)
print(
    f"the API's derby is {key_of(first.show('derby'))}, which is live. /derby/ has {page['stream']}, which is"
    f" {page['state']}"
)
if not told[0]:
    failed("the control was not told")
is_wrong = not told[1] or page["stream"] != key_of(twin)
verdict(is_wrong, "/NAME/ answers for another match" if is_wrong else "/NAME/ follows the name")
