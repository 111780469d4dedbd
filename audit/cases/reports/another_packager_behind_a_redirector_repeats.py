"""Behind a redirector, a change to a packager whose numbers are two higher is recorded with 4 s twice (P5907).

The playlist is redirected to two hosts in turn. After 15 s another packager serves the same segments, under other names
and higher numbers. The export must have each picture once. It does in the control, whose redirect names one host.
"""

import itertools
import time

from _site import FPS, Package, Show, Site, Verdict, begin, clip, exported, sandbox, together

SECONDS, CHANGE, SHIFT = 36, 15, 2
box = begin()
package = Package(box, "site", clip(box, "match.ts", SECONDS, size="192x112"))


def run(name, hosts):
    turns = itertools.cycle(hosts)

    def hook(request, file):
        if file == "video.m3u8" and not request.path.endswith("?sent"):
            return request.reply(302, Location=f"http://{next(turns)}:{site.port}/live/video.m3u8?sent")
        if file == "video.m3u8" and time.time() - site.began > CHANGE:
            head, rest = site.body(file).split(b"SEQUENCE:")
            first, rest = rest.split(b"\n", 1)
            return request.reply(200, b"%sSEQUENCE:%d\n%s" % (head, int(first) + SHIFT, rest.replace(b"\ns", b"\nb/s")))

    site = Site(package, hook=hook, host="0.0.0.0")
    show = Show(box, name, site.url, "--public-input")
    time.sleep(SECONDS)
    show.origin.terminate()
    show.origin.wait()
    found, said = exported(show, "match.ts")
    print(f"{name}: the export has {(found := Verdict(found))}\n  {said}")
    return found.repeated, SECONDS * FPS - len(set(found.numbers))


control, trial = together((run, "one-host", ["127.0.0.2"]), (run, "two-hosts", ["127.0.0.2", "127.0.0.3"]))
if any(control):
    sandbox.failed("the control was not recorded once and whole")
sandbox.verdict(any(trial), f"{trial[0]} pictures were exported twice, and {trial[1]} were lost")
