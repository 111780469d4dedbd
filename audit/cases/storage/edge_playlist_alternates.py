#!/usr/bin/env python3
"""While two origins cannot hear each other and both broadcast, the edge's HLS playlist alternates between them.

A player of the edge's playlist is then sent back and forth between two runs. The control is the same playlist before the two are parted.

    python3 edge_playlist_alternates.py target/release/swarmcast      (needs nginx and ffmpeg)
"""
import re, subprocess, sys, tempfile, time, urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import network
from attacks import nginx
from attacks.runner import NAMESPACES
from drills.site import Site, within
from drills.standby import Pair

if len(sys.argv) == 2:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o755)
        sys.exit(subprocess.call([*NAMESPACES, sys.executable, "-B", __file__, Path(sys.argv[1]).resolve(), folder]))


def runs_served(times):
    """The folder of the playlist's newest segment, which names a run of an origin, once a second."""
    fetch, runs = urllib.request.build_opener(urllib.request.ProxyHandler({})).open, []
    for _ in range(times):
        try:
            playlist = fetch(f"http://{cache.address}:8080/hls/stream.m3u8", timeout=5).read().decode()
            runs += re.findall(r"^(\w+)/\d+\.ts$", playlist, re.MULTILINE)[-1:]
        except OSError:
            pass
        time.sleep(1)
    return runs


site = Site(sys.argv[1], Path(sys.argv[2]) / "site")
cache = site.host()
pair = Pair(site, "--hls", "--hls-outside-budget", "--edge", f"http://{cache.address}:8080", "--edge-budget", "100Mbit")
nginx.start(cache, site.folder / "nginx", pair.primary.read("edge-nginx.conf"))
pair.feed()
within(30, lambda: runs_served(1))
control = runs_served(8)
both = f"{{ {pair.primary.host.address}, {pair.standby.host.address} }}"
network.run("nft", f"add rule ip audit forward ip saddr {both} ip daddr {both} drop")
within(10, pair.standby.takeovers)
time.sleep(8)
parted = runs_served(20)
changes = sum(one != next for one, next in zip(parted, parted[1:]))
print(f"control: {len(control)} playlists of {len(set(control))} run; parted: {len(parted)} playlists, and the run changed {changes} times")
sys.exit(2 if len(set(control)) != 1 or len(parted) < 10 or not pair.standby.takeovers() else int(changes > 1))
