#!/usr/bin/env python3
"""HLS is never rebuilt from the log, so it lacks video that the log has (P251, P421).

A lone origin is restarted at 25.9 s. First with nothing else, which loses the piece that was growing. Then with one
byte of `hls-index` damaged. The control has no restart.
"""

from pathlib import Path

from _hls import FPS, Feed, Site, clip, failed, hls_replay, rewind, spans, together, verdict, wait_for

CLIP = clip(40)


def trial(name):
    site = Site(name, "--hls --end-after 2", pair=False, edge=False)
    site.start("A", "--rewind 1h")
    Feed(CLIP, site.inputs()).until(25.9)
    if name != "control":
        site.process["A"].terminate()
        site.process["A"].wait(20)
        if name == "damaged":
            index = Path(site.data("A"), "hls-index")
            index.write_bytes(b"#" + index.read_bytes()[1:])
        site.start("A", "--rewind 1h")
    if not wait_for(lambda: "plays the replay" in site.said("A"), 50):
        failed(f"{name} did not end")
    (frames, _), (logged, _) = hls_replay(site.url["A"] + "/hls/master.m3u8"), rewind(site.url["A"])
    print(f"{name}: HLS has {spans(frames)}, and leases give {spans(logged)}")
    return len(set(logged) - set(frames)) / FPS


control, *lost = together(*(lambda it=it: trial(it) for it in ["control", "restarted", "damaged"]))
if control:
    failed("the control's replay is not whole")
verdict(any(lost), f"HLS lacks {lost} s that the log has")
