#!/usr/bin/env python3
"""The window counts back from `stream end`, and not from the newest video, so a late end empties the replay (P267,
P530).

A match of 16 s has `--rewind 25s`. A viewer leaves its player open. The match is ended 30 s after the encoder has left,
or in the control at once. It is the same with hours: the replay loses whatever is older than the window at the end.
"""

import time

from _hls import BOX, clip, failed, hls_replay, lacking, rewind, served, spans, together, verdict

clip(16)


def trial(name, wait):
    site, derby = served(name, "--hls --rewind 25s", pair=False)
    BOX.watch(name + "-viewer", derby["link"])
    site.publish(derby).wait(40)
    time.sleep(wait)
    before, _ = rewind(site.url["A"] + "/derby")
    site.stream("end derby")
    time.sleep(12)
    after, lease = rewind(site.url["A"] + "/derby")
    frames, playlist = hls_replay(site.edge + "/derby/hls/master.m3u8", site.address(1))
    print(
        f"{name}: before the end the window had {spans(before)}, and after it {spans(after)}; HLS has {spans(frames)}"
    )
    if lacking(before, 2, 14):
        failed("the window was not whole before the end")
    return max(lacking(after, 2, 14), lacking(frames, 2, 14))


control, missing = together(lambda: trial("at-once", 0), lambda: trial("30-s-later", 30))
if control:
    failed("the control's replay is not whole")
verdict(missing, f"the replay lacks {missing:.0f} s of the 12 that were checked")
