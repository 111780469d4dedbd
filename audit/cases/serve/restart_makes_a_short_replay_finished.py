"""Known issue 7161. Under `serve`, the standby is away for a match's first 30 s. It returns, and 6 s later the first
server is lost, with most of that yet to be copied. The match is ended, and the standby rightly gives its replay no end.
It is then restarted, and must not give that part as finished. Control: the first is lost once the folders are level.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _pair import encode, failed, metrics, pair, stop, verdict, wait_for
from _replay import footage, replay

source = footage(80, 1000)


def trial(tag, nth):
    first, standby = pair(tag, nth, *"--hls --rewind 3h".split(), cap="100Mbit" if tag == "control" else "6Mbit")
    match = first.add("derby")
    standby.kill()
    encoder = encode(f"{tag}-encoder", match, sides=("main",), file=source)
    first.await_state("derby", "live"), time.sleep(30)
    standby.start().ready(), time.sleep(6)
    if tag == "control":
        wait_for(lambda: time.sleep(1) or metrics(standby.dashboard).get("server_folders_level"), 30)
    first.kill(), stop(encoder), time.sleep(4)
    standby.call("POST", "streams/derby/end"), time.sleep(14)
    before = replay(standby.address)
    standby.terminate(), standby.start().ready(), time.sleep(4)
    after = replay(standby.address)
    print(f"{tag}: the standby gives {before}, and after its restart {after}")
    return after


control, given = ThreadPoolExecutor(2).map(trial, ["control", "short"], [1, 3])
if isinstance(control, str) or control < 33:
    failed("the control's replay is not whole")
verdict(not isinstance(given, str) and given < 30, f"of a match of 36 s, the restarted standby gives: {given}")
