"""Beside trackers that `--tracker` does not name, HLS players are told that a nearly empty edge is full.

Eight players of 100 kbit/s join in a broadcast's first minute, under a budget of 200 Mbit/s. Each asks once a second
until it is let in. The control has no trackers.
"""

import os
import time
from pathlib import Path

from _hls import BINARY, BOX, Feed, Site, clip, failed, path, sh, spawn, together, variants, verdict

FRAMES = clip(150, kbit=100)


def longest_wait(name, trackers):
    site = Site(name, "--hls")
    site.start("A"), site.start("B")
    site.nginx()
    link = Path(site.data("A"), "link").read_text().strip()
    sh(f"{BINARY} tracker-key --data {site.data('A')} --key {path(name + '.key')} > {name}.tracker-key")
    for nth in range(3, 3 + trackers):
        address = f"11.{site.n}.{nth}.1"
        command = f"{BINARY} tracker {link} --key {name}.tracker-key --listen {address}:7351"
        spawn(f"tracker{nth}", f"{site.machine(f'T{nth}', address)} {command}".split())
    Feed(FRAMES, site.inputs()).until(5)
    for nth in range(4):
        BOX.watch(f"{name}-viewer{nth}", link, output=os.devnull)
    waits = []
    for nth in range(8):
        began = time.time()
        variants(site.edge + "/hls/master.m3u8", site.address(nth), 25)
        waits.append(time.time() - began)
        time.sleep(3)
    return max(waits)


wait, control = together(lambda: longest_wait("trackers", 2), lambda: longest_wait("control", 0))
if control > 3:
    failed(f"with no trackers, a player waited {control:.1f} s")
verdict(wait > 3, f"the longest wait was {wait:.1f} s, against {control:.1f} s with no trackers")
