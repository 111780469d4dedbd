"""A pair under `serve` records a match, which is ended, and both folders become level. The first server is then lost,
and the standby is restarted. It has the whole match, so its replay must be finished.

The encoder is one on SRT that is killed, one that hangs, or one that runs slow. Control: one on RTMP that is killed.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _pair import clip, encode, failed, metrics, pair, spawn, stop, verdict, wait_for
from _replay import replay

clip("clip.mp4", seconds=30), clip("clip.ts", seconds=30)


def trial(kind, nth):
    first, standby = servers = pair(kind, nth, *"--hls --rewind 3h".split())
    match = first.add("derby")
    if kind == "slow":
        slowly = "ffmpeg -v error -readrate 0.6 -i clip.mp4 -c copy -f flv".split()
        encoder = spawn("slow-encoder", [*slowly, match["inputs"][0]["main"]])
    else:
        encoder = encode(f"{kind}-encoder", match, sides=("main",), protocol=int(kind == "srt"))
    first.await_state("derby", "live"), time.sleep(18)
    encoder.send_signal(signal.SIGSTOP) if kind == "hung" else stop(encoder)
    time.sleep(10), first.call("POST", "streams/derby/end"), time.sleep(8), stop(encoder)
    if not wait_for(
        lambda: time.sleep(1) or all(metrics(it.dashboard).get("server_folders_level") for it in servers), 40
    ):
        failed(f"{kind}: the folders did not become level")
    whole = replay(first.address)
    if isinstance(whole, str) or replay(standby.address) != whole:
        failed(f"{kind}: the replays are not whole while both run")
    first.kill(), time.sleep(3), standby.terminate(), standby.start().ready(), time.sleep(4)
    given = replay(standby.address)
    print(f"{kind}: the match has {whole} s, and the restarted standby gives: {given}")
    return given == whole


KINDS = ["control", "srt", "hung", "slow"]
is_whole = dict(zip(KINDS, ThreadPoolExecutor(4).map(trial, KINDS, [1, 3, 5, 7]), strict=True))
if not is_whole["control"]:
    failed("the control's replay is not whole")
wrong = [kind for kind in KINDS if not is_whole[kind]]
verdict(wrong, f"the encoders whose whole replay is not given as finished: {wrong}")
