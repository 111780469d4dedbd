#!/usr/bin/env python3
"""If the origin dies while the encoder is away, HLS loses all that came before (P251, P266, P281).

The encoder is away from 20 s to 44 s. The origin is killed at 24 s, or in the control at 40 s.
"""

from _hls import Feed, Site, clip, failed, hls_replay, lacking, rewind, spans, together, verdict

CLIP = clip(80)


def trial(name, killed_at):
    site = Site(name, "--hls --rewind 1h")
    site.start("A")
    site.start("B")
    site.nginx()
    feed = Feed(CLIP, site.inputs())
    feed.until(20.5)
    feed.targets = []
    feed.until(killed_at)
    site.kill("A")
    feed.until(43.9)
    feed.targets = site.inputs()
    feed.until(66)
    frames, _ = hls_replay(site.edge + "/hls/master.m3u8", site.address(1))
    print(f"{name}: HLS has {spans(frames)}, and the standby's log and copies have {spans(rewind(site.url['B'])[0])}")
    if not frames:
        failed("the standby gives no HLS")
    return lacking(frames, 2, 18)


control, missing = together(lambda: trial("dead-for-4-s", 40), lambda: trial("dead-for-20-s", 24))
if control:
    failed("the control's window is not whole")
verdict(missing, f"the HLS window lacks {missing:.0f} s of 16 in the first half")
