"""A launched mpv is stopped for 4 s. `watch` must report that delay, and win it back. The control plays on."""

import os
import re

from _rig import PORTS, Show, begin, clip, pause, sandbox, together

box = begin()
match = clip(box, "match.flv", 90)
os.mkdir(home := box.path("mpv"))
open(f"{home}/mpv.conf", "w").write("vo=null\nao=null\n")
show = Show(box, "origin", "rtmp")
show.roll()
show.encode("encoder", match)


def run(name, paused_s):
    argv = [box.program, "watch", show.link, "--no-port-mapping", "--http", f"127.0.0.1:{next(PORTS)}"]
    viewer = box.spawn(name, ["env", f"MPV_HOME={home}", *argv, "--player", "mpv"])
    show.until(15)
    before = len(box.said(name))
    pause(int(open(f"/proc/{viewer.pid}/task/{viewer.pid}/children").read().split()[0]), paused_s)
    show.until(80)
    delays = [float(it) for it in re.findall(r"([\d.]+) s behind", box.said(name)[before:])]
    print(f"{name}: {delays}")
    return delays


control, paused = together((run, "control", 0), (run, "paused", 4))
if not control or not paused or max(control) > control[-1] + 2:
    sandbox.failed("the control was not steady")
is_hidden, is_kept = max(paused) < max(control) + 2, paused[-1] > control[-1] + 1.5
sandbox.verdict(is_hidden or is_kept, f"it reported up to {max(paused)} s, and {paused[-1]} s in the end")
