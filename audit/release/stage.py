"""What the checks of a release share, on top of the rig of audit/cases/operations: Chromium, video and verdicts."""

import atexit
import json
import subprocess as sp
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(1, str(ROOT / "audit/cases/operations"))

import rig

# A caller would otherwise have the address of whomever it calls.
rig.sh("ip addr add 11.20.0.1 dev lo && ip route replace local 11.0.0.0/8 dev lo src 11.20.0.1")
# Chromium offers no WebRTC without a default route.
rig.sh(
    "ip link add eth0 type veth peer name far && ip addr add 198.18.0.1/24 dev eth0"
    " && ip link set eth0 up && ip link set far up && ip route add default via 198.18.0.2"
)
rig.sh(
    "ffmpeg -v error -f lavfi -i testsrc2=size=640x360:rate=25 -f lavfi -i sine -t 64 -preset veryfast"
    " -c:v libx264 -c:a aac -g 50 -sc_threshold 0 -b:v 800k -pix_fmt yuv420p -ar 48000 clip.flv"
)
ENCODER = "ffmpeg -v error -re -stream_loop -1 -i clip.flv -map 0 -c copy".split()
FAULTS = []
CHROMIUM = rig.spawn("chromium", ["node", ROOT / "audit/release/tabs.mjs"], stdin=sp.PIPE, stdout=sp.PIPE, text=True)
# The browser is in a process group of its own, so only its driver can end it.
atexit.register(CHROMIUM.communicate, timeout=60)


def tab(name, url=None):
    """What the tab shows, after it has opened `url` if there is one."""
    print(json.dumps([name, url]), file=CHROMIUM.stdin, flush=True)
    time.sleep(0.2)
    return json.loads(CHROMIUM.stdout.readline())


def expect(claim, holds, evidence=""):
    print(f"kept    {claim}" if holds else f"BROKEN  {claim}: {evidence}", flush=True)
    if not holds and claim.startswith("control:"):
        rig.failed(claim)
    if not holds:
        FAULTS.append(claim)


def expect_page_plays(claim, url, is_enough=lambda shown: True):
    tab(claim, url)
    plays = rig.wait_for(lambda: (shown := tab(claim))["frames"] > 75 and is_enough(shown), 60)
    expect(claim, plays, tab(claim))
    tab(claim, "about:blank")


def expect_app_plays(claim, link, *flags):
    viewer = rig.Viewer(f"app-{len(rig.PROCESSES)}", link, *flags)
    expect(claim, rig.wait_for(lambda: len(viewer.plays()) > 20, 60), rig.said(viewer.name))
    return viewer


def conclude(words):
    rig.verdict(FAULTS, "; ".join(FAULTS) or words)
