"""If a media playlist redirects to one of several hosts, the origin takes each reload for a packager's restart.

It then downloads and saves all that is listed, again and again, so `--retain` deletes the start of a match that fits.
The match is 40 s at 3 Mbit/s, which is 16 MB, and `--retain` is 80 MB. The export must be whole, and each segment
fetched at most three times. That holds in the control, whose redirect always names one host.
"""

import itertools
import time

from _site import AAC, FPS, Package, Show, Site, Verdict, begin, clip, exported, sandbox, together

SECONDS = 40
CBR = (
    "-c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 50 -sc_threshold 0 -b:v 3M -minrate 3M -maxrate 3M -bufsize 1M"
)
box = begin()
package = Package(box, "site", clip(box, "match.ts", SECONDS, f"{CBR} -nal-hrd cbr {AAC}"))


def run(name, hosts):
    turns = itertools.cycle(hosts)

    def hook(request, file):
        if file == "master.m3u8":
            return request.reply(200, b"#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=3400000\nvideo.m3u8\n")
        if file == "video.m3u8" and not request.path.endswith("?sent"):
            return request.reply(302, Location=f"http://{next(turns)}:{site.port}/live/video.m3u8?sent")

    site = Site(package, hook=hook, host="0.0.0.0")
    show = Show(box, name, site.url, "--public-input", "--retain", "80MB")
    time.sleep(SECONDS)
    show.origin.terminate()
    show.origin.wait()
    found, said = exported(show, "match.ts")
    fetches = sum(file.endswith(".ts") for _, file, _ in site.asked) / len(package.entries)
    jumps = box.said(name).count("has jumped")
    print(
        f"{name}: {fetches:.1f} fetches of each segment, {jumps} jumps, and the export has {Verdict(found)}\n  {said}"
    )
    return SECONDS * FPS - len(set(Verdict(found).numbers)), fetches


control, trial = together(
    (run, "one-host", ["127.0.0.2"]), (run, "three-hosts", ["127.0.0.2", "127.0.0.3", "127.0.0.4"])
)
if control[0] or control[1] > 3:
    sandbox.failed("the control was not recorded once and whole")
sandbox.verdict(
    trial[0] or trial[1] > 3, f"{trial[0]} pictures were lost, and each segment was fetched {trial[1]:.1f} times"
)
