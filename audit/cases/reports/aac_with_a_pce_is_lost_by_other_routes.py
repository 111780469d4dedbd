"""AAC with a program config element (PCE), which ffmpeg sends only once, by every route and to every kind of player.

Each player begins after the first frame, and must decode sound with no error. Control: plain 5.1 by SRT.
"""

import os
import subprocess as sp
import time

from _feeds import Origin, begin, clip, in_chromium, sandbox, segments, together, variants

box = begin()
PAGE = "--page", os.path.abspath("web/dist")


def heard(path):
    """The seconds of sound in which ffmpeg hears the tone."""
    argv = ["ffmpeg", "-v", "quiet", "-i", path, *"-map 0:a:0 -ac 1 -ar 8000 -f s16le -".split()]
    samples = memoryview(sp.run(argv, capture_output=True).stdout).cast("h")
    return sum(max(samples[at : at + 800]) > 200 for at in range(0, len(samples), 800)) / 10


def run(name, route, layout):
    source = clip(box, name + ".mp4", 16, f"-af aformat=channel_layouts={layout} -c:a aac")
    if route in ("srt", "rtmp"):
        origin = Origin(box, name, route, *PAGE, end_after=2)
        origin.encoder(source, getattr(origin, route))
    elif route == "pipe":
        origin = Origin(box, name, None, *PAGE)
        argv = ["ffmpeg", "-v", "error", "-re", "-i", source, *"-c copy -f mpegts -".split()]
        box.spawn(name + "-encoder", argv, stdout=origin.process.stdin)
        origin.process.stdin.close()
    else:
        origin = Origin(box, name, None, *PAGE, "--input", source)
    time.sleep(7)
    box.watch(name + "-late", origin.link)
    url, master = origin.master(is_ended=True)
    seconds = {
        "latecomer": heard(box.path(name + "-late.ts")),
        "segment": heard(segments(variants(url, master)[0])[-2]),
        "export": heard(origin.export("all.ts")[0]),
        "MP4": heard(origin.export("all.mp4")[0]),
        "clip": heard(origin.export("clip.ts", "--from", "9s")[0]),
    }
    least = {"latecomer": 3, "segment": 0.5, "export": 15.5, "MP4": 15.5, "clip": 5}
    print(f"{name}: seconds of sound: {seconds}")
    return origin, url, all(seconds[it] > least[it] for it in least)


ROUTES = {"srt": "5.1(side)", "rtmp": "quad", "pipe": "2.1", "file": "4.1"}
runs = together(lambda: run("control", "srt", "5.1"), *[lambda it=it: run(it, it, ROUTES[it]) for it in ROUTES])
whole = []
for origin, url, is_heard in runs:
    played = in_chromium(box, 10, f"hls.js={url}", f"page=http://127.0.0.1:{origin.port}/")
    print(f"{origin.name}: hls.js and the page played {played}")
    whole.append(is_heard and played[0]["soundBytes"] > 0 and all(it["time"] > 2 and not it["errors"] for it in played))
if not whole[0]:
    sandbox.failed("the control lost sound")
sandbox.verdict(not all(whole), "whether AAC with a PCE is lost")
