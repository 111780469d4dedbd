"""A UDP source that is paused for a break, and then goes on in real time, is never played live again (P3).

The break is 10 s, after 12 s of 40. Its timestamps go on from where they stopped, as a paused playout's do. In the
control they skip the break. Viewers, HLS players and both replays should have the second half.
"""

import socket
import time
from pathlib import Path

from _hls import BOX, FPS, Site, clip, failed, frames_in, hls_replay, path, rewind, spans, together, verdict, wait_for

CLIP = clip(50)


def trial(name, second_half):
    site = Site(name, "--hls --rewind 1h --end-after 10", pair=False, edge=False)
    site.start("A")
    BOX.watch(name + "-viewer", Path(site.data("A"), "link").read_text().strip())
    out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    for start, length, rest in (0, 12, 10), (second_half, 28, 0):
        began = time.time()
        for nth, frame in enumerate(CLIP[start * FPS : (start + length) * FPS]):
            time.sleep(max(0, began + nth / FPS - time.time()))
            for at in range(0, len(frame), 1316):
                out.sendto(frame[at : at + 1316], site.inputs()[0])
        time.sleep(rest)
    wait_for(lambda: "plays the replay" in site.said("A"), 30)
    live = frames_in(Path(path(name + "-viewer.ts")).read_bytes())
    leased, listed = rewind(site.url["A"])[0], hls_replay(site.url["A"] + "/hls/master.m3u8", site.address(1))[0]
    print(f"{name}: live {spans(live)}; leases {spans(leased)}; HLS {spans(listed)}")
    return min(sum(it >= second_half * FPS for it in each) for each in (live, leased, listed)) / FPS


control, paused = together(lambda: trial("skips", 22), lambda: trial("pauses", 12))
if control < 24:
    failed("the control lacks its second half")
verdict(paused < 10, f"{paused:.0f} s of the second half's 28 were played")
