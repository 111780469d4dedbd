"""A restarted `watch` numbers its HLS segments from 0 again, so one address gives two videos (P418, RFC 8216 6.2.1).

ffmpeg plays /stream.m3u8, as a television would. `watch` is killed at 24 s and started again at once on its port.
The player then stands still for as long as it had played. In the control `watch` is left alone.
"""

import os
from urllib.parse import urljoin

from _camera import FPS, PORTS, Show, Verdict, begin, clip, pictures, sandbox, together
from _packets import get

box = begin()
match = clip(box, "match.flv", 62, size="160x96")


def listed(url):
    lines = get(url)[0].decode().splitlines()
    return {it: get(urljoin(url, it))[0] for it in lines if it[0] != "#"}


def run(name, restarts):
    show, address = Show(box, name, "rtmp"), f"127.0.0.1:{next(PORTS)}"
    url, file = f"http://{address}/stream.m3u8", box.path(name + "-screen.ts")
    viewer = box.watch(name + "-viewer", show.link, "--http", address, output=os.devnull)
    show.roll()
    show.encode("encoder", match)
    player = box.spawn(name + "-player", f"ffmpeg -v warning -i {url} -c copy -flush_packets 1 {file}".split())
    show.until(9)
    before = listed(url)
    show.until(24)
    if restarts:
        # The player has just been given a playlist, so it sees no broken connection.
        size = os.path.getsize(file)
        sandbox.wait_for(lambda: os.path.getsize(file) > size, 5)
        box.stop(viewer)
        box.watch(name + "-again", show.link, "--http", address, output=os.devnull)
    show.until(34)
    changed = sum(before.get(it, body) != body for it, body in listed(url).items())
    show.until(60)
    status = player.poll()
    box.stop(player)
    seen = Verdict(pictures(file))
    lost = len(set(range(32 * FPS, 52 * FPS)) - set(seen.numbers)) / FPS
    print(f"{name}: {changed} addresses changed their video; the player (exit status {status}) got {seen}")
    return changed, lost if status is None else 0


control, trigger = together((run, "steady", False), (run, "restarted", True))
if any(control):
    sandbox.failed("the control is not sound")
sandbox.verdict(any(trigger), f"{trigger[0]} addresses gave two videos; {trigger[1]} s of 20 s were lost afterwards")
