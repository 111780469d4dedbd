"""Without --rewind, HLS players miss a match's last seconds, since the origin leaves before they ask (P280).

Six ffmpegs join at different moments. Keyframes are 4 s or 10 s apart, and in the control 1 s.
"""

from pathlib import Path

from _hls import FPS, Feed, Site, clip, failed, frames_in, path, spawn, together, verdict, wait_for


def trial(playlist, seconds):
    name = f"{playlist}-every-{seconds}-s"
    frames = clip(41, name=name, gop=seconds * FPS)
    site = Site(name, "--hls --end-after 2", pair=False, edge=False)
    site.start("A")
    url = site.url["A"] + f"/hls/{playlist}.m3u8"
    feed, players = Feed(frames, site.inputs()), []
    for nth in range(6):
        feed.until(22 + nth * 1.7)
        words = f"ffmpeg -v error -i {url} -c copy -flush_packets 1 -f h264 {name}-{nth}.out"
        players.append(spawn(name + "-ffmpeg", words.split()))
    wait_for(lambda: all(it.poll() is not None for it in players), 60)
    ends = [max(frames_in(Path(path(f"{name}-{nth}.out")).read_bytes())) / FPS for nth in range(6)]
    print(f"{name}: the players got as far as {ends}")
    return sum(it < 40.8 for it in ends)


TRIALS = [("master", 1), ("master", 4), ("master", 10), ("stream", 10)]
control, *short = together(*(lambda it=it: trial(*it) for it in TRIALS))
if control:
    failed("the control's players missed the end")
verdict(sum(short), f"{sum(short)} of 18 players missed the end")
