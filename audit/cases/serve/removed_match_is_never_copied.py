"""A pair of servers. The first dies 6 s into a match, and the standby carries the other 12 s. The operator frees the
name with `stream remove`, which "keeps its recording". The first comes back. Later the standby's disk is replaced.

"Either folder holds the whole match", and "a server that returns copies the recordings that it missed". After each
step both servers are given time, and say that they are in step. Control: `stream end` in place of `stream remove`.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from _pair import clip, encode, failed, pair, path, pictures_in, stop, verdict, wait_for

clip("clip.mp4", seconds=40)


def trial(command, nth):
    first, standby = pair(command, nth)
    match = first.add("derby")
    encoder = encode(command + "-encoder", match)
    first.await_state("derby", "live")
    time.sleep(6)
    first.kill()
    time.sleep(12)
    stop(encoder)
    time.sleep(2)
    print(f"{command}: {standby.stream(command, 'derby').stdout.splitlines()[0]}")
    time.sleep(3)
    held = lambda: [pictures_in(f"{it.data}/streams/derby") for it in (first, standby)]  # noqa: E731
    whole = held()[1]
    if whole < 350:
        failed(f"the standby recorded only {whole} pictures")

    def settle(step):
        wait_for(lambda: time.sleep(2) or min(held()) >= whole, 30)
        states = [(it.call("GET", "streams")[1].get("on_standby"), it.warnings()) for it in (first, standby)]
        print(
            f"{command}: {step}, the folders export {(now := held())} of {whole} pictures. In step, warnings: {states}"
        )
        return now

    first.start().ready()
    settle("once the first is back")
    standby.lose_power()
    shutil.rmtree(path(standby.data))
    standby.start().ready()
    return whole, max(settle("once the standby has a new disk"))


(whole, left), (all, kept) = ThreadPoolExecutor(2).map(trial, ["end", "remove"], [1, 3])
if left < whole:
    failed("the control lost video")
verdict(kept < all, f"{kept} of the removed match's {all} pictures are left on the two disks")
