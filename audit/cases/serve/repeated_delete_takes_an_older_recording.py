"""Last week's derby was removed, and its recording kept. This week a trial derby is added and then deleted at the first
server, which warns that the standby does not have the change. So the same command is repeated at the standby.

"Every request can be repeated safely", so last week's recording must stay. Control: the same while the two hear each
other.
"""

import time

from _serve import encode, failed, join, pair, part, pictures_in, verdict


def trial(tag, nth, is_parted):
    first, standby = pair(tag, nth)
    encode(tag + "-encoder", first.add("derby", title="Last week"), seconds=6).wait(30)
    first.stream("end", "derby")
    time.sleep(3)
    print(f"{tag}: {first.stream('remove', 'derby').stdout.strip()}")
    folders = [f"{it.data}/streams/derby" for it in (first, standby)]
    before = [pictures_in(it) for it in folders]
    if is_parted:
        part(first, standby)
    first.add("derby", title="A trial")
    for server in (first, standby):
        done = server.stream("remove", "derby", "--delete-recording")
        print(f"{server.name}: {done.stdout.strip()} {done.stderr.strip()}")
    if is_parted:
        join(first, standby)
    time.sleep(8)
    after = [pictures_in(it) for it in folders]
    first.kill(), standby.kill()
    return before, after


results = {"control": trial("control", 1, False), "parted": trial("parted", 3, True)}
for tag, (before, after) in results.items():
    print(f"{tag}: last week's recording had {before} pictures at the two servers, and now has {after}")
if any(min(before) < 100 for before, _ in results.values()) or results["control"][0] != results["control"][1]:
    failed("the control lost or lacks its recording")
is_lost = results["parted"][0] != results["parted"][1]
verdict(is_lost, "the repeated request deleted a recording that was kept" if is_lost else "the kept recording stays")
