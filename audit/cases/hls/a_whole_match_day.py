"""A pair of servers behind nginx goes through a match day, and either then has the whole replay (P251, P266, P267).

The first server dies in the first half, and returns on an empty disk at half-time. The two are parted in the second
half, and the match is ended late. Each way in must give every whole group that either disk holds, once and in order.
Those are leases and HLS as scripts fetch them, and our page and hls.js, which must play it to its end.
"""

import json
import os
import shutil
import subprocess as sp
import time
from pathlib import Path

from _hls import BOX, FPS, clip, failed, frames_in, hls_replay, rewind, served, spans, verdict


def in_chromium(**addresses):
    """Our page plays each address, or hls.js if it is a playlist. Returns the frames of those that came to the end."""
    wanted = [f"{'hls.js' if it.endswith('.m3u8') else 'page'}={it}" for it in addresses.values()]
    argv = ["node", str(Path(__file__).resolve().with_name("_replay_in_chromium.mjs")), "100", *wanted]
    process = BOX.spawn("chromium", argv, {"TMPDIR": BOX.folder}, cwd=os.getcwd(), stdout=sp.PIPE)
    played = json.loads(process.communicate(timeout=160)[0] or failed(BOX.said("chromium")))
    outcomes = dict(zip(addresses, played, strict=True))
    for name, it in outcomes.items():
        print(f"{name} decoded {it['decoded']} pictures of {len(it['frames'])}; it ended: {it['ended']}")
    is_played = {name: it["ended"] and it["decoded"] > len(it["frames"]) - FPS for name, it in outcomes.items()}
    return {name: it["frames"] if is_played[name] else [] for name, it in outcomes.items()}


clip(70, gop=FPS)
site, derby = served("day", f"--hls --rewind 1h --page {os.path.abspath('web/dist')}")
encoder = site.publish(derby, seconds=30)
time.sleep(14)
site.kill("A")
encoder.wait(60)
shutil.rmtree(site.data("A"))
time.sleep(5)
site.start("A")
time.sleep(15)
encoder = site.publish(derby, start=32)
time.sleep(12)
site.part()
time.sleep(10)
site.heal()
encoder.wait(60)
time.sleep(20)
site.stream("end derby")
time.sleep(12)

files = [it for side in "AB" for kind in ("log", "backfill") for it in Path(site.data(side)).rglob(f"{kind}/*.seg")]
held = {n for it in files for n in frames_in(b"\0" + it.read_bytes())}
whole = {n for n in held if held >= set(range(n - n % FPS, n - n % FPS + FPS))}
if len(whole) < 50 * FPS:
    failed(f"the disks hold only {spans(sorted(whole))}")
replays = {f"leases at {it}": rewind(site.url[it] + "/derby")[0] for it in "AB"}
replays["HLS at the edge"] = hls_replay(derby["hls"], site.address(1))[0]
replays["HLS at B"] = hls_replay(site.url["B"] + "/derby/hls/master.m3u8")[0]
replays |= in_chromium(page_at_b=site.url["B"] + "/derby/", hls_js_at_b=site.url["B"] + "/derby/hls/master.m3u8")
site.kill("B")
replays |= in_chromium(page_at_a=site.url["A"] + "/derby/", hls_js_at_the_edge=derby["hls"])
replays["HLS at A, alone"] = hls_replay(site.url["A"] + "/derby/hls/master.m3u8")[0]
print(f"the disks hold {spans(sorted(held))}")
for name, frames in replays.items():
    print(f"{name}: {spans(frames)}")
wrong = [name for name, frames in replays.items() if whole - set(frames) or frames != sorted(set(frames))]
verdict(wrong, f"these lack video, or repeat it: {wrong}")
