"""Last week's derby is over, and still listed. While the servers are apart, the first one is told to remove it and
keep its recording. A trial derby is added there, and removed with `--delete-recording`. That warns that the standby
lacks the change, so the same command is repeated at the standby.

"Every request can be repeated safely", and "the recording stays". Control: the same commands, with no partition.
"""

import time

from _serve import BOX, encode, failed, join, pair, part, pictures_in, verdict


def trial(tag, nth, is_parted):
    first, standby = pair(tag, nth)
    encode(tag + "-encoder", first.add("derby", title="Last week"), seconds=6).wait(30)
    first.stream("end", "derby")
    time.sleep(3)
    folders = [it.show("derby")["recording"] for it in (first, standby)]
    before = [pictures_in(it) for it in folders]
    if is_parted:
        part(first, standby)
    for server, words in [
        (first, "remove derby"),
        (first, "add derby --title Trial"),
        (first, "remove derby --delete-recording"),
        (standby, "remove derby --delete-recording"),
    ]:
        done = server.stream(*words.split())
        print(f"{server.name}: {words}: {done.stdout.splitlines()[:1]} {done.stderr.strip()}")
    if is_parted:
        join(first, standby)
    time.sleep(10)
    after = [pictures_in(it) for it in folders]
    print(f"{tag}: last week's recording had {before} pictures on the two servers, and now has {after}")
    BOX.stop_all()
    if min(before) < 100:
        failed("nothing was recorded")
    return after == before


if not trial("control", 1, False):
    failed("the control lost its recording")
is_kept = trial("parted", 3, True)
verdict(not is_kept, "the kept recording " + ("stays" if is_kept else "was deleted by a repeated command"))
