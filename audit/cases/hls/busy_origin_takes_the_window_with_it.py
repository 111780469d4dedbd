"""An origin that is lost while viewers fill its cap takes video that they played out of the window (U2; P266).

Twelve viewers who upload nothing share a cap of 2 Mbit/s, and the origin is lost at 41 s. In the control the cap is
100 Mbit/s. The last group of pictures is not checked.
"""

from pathlib import Path

from _hls import BOX, Feed, Site, clip, failed, frames_in, path, rewind, spans, stop, together, verdict

FRAMES = clip(48, gop=25)


def trial(name, cap):
    site = Site(name, "--rewind 1h --bitrate 350kbit", edge=False, cap=cap)
    site.start("A")
    site.start("B")
    feed = Feed(FRAMES, site.inputs())
    link = Path(site.data("A"), "link").read_text().strip()
    outputs = [Path(path(f"{name}{it}.ts")) for it in range(12)]
    viewers = [BOX.watch(it.stem, link, "--no-upload", output=str(it)) for it in outputs]
    feed.until(41)
    site.kill("A")
    for it in viewers:
        stop(it)
    feed.until(49)
    played = {n for it in outputs if it.exists() for n in frames_in(it.read_bytes()) if n < 40 * 25}
    frames, _ = rewind(site.url["B"])
    print(f"{name}: viewers played {spans(sorted(played))}, and the window has {spans(frames)}")
    if len(played) < 500:
        failed("the viewers played too little")
    return len(played - set(frames)) / 25


control, missing = together(lambda: trial("roomy", "100Mbit"), lambda: trial("full", "2Mbit"))
if control:
    failed("the control's window is not whole")
verdict(missing, f"the window lacks {missing:.1f} s that viewers played")
