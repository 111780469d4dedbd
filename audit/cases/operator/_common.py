"""Shared by the scripts beside it: the rig of audit/cases/operations, and real video from ffmpeg."""

import os
import sys

sys.path[1:1] = [os.path.abspath("audit/cases/operations"), os.path.abspath("audit/cases")]
import os
import subprocess as sp
import sys

from rig import (  # noqa: F401
    BINARY,
    BOX,
    Origin,
    Pebble,
    Viewer,
    WORK,
    check,
    failed,
    get,
    is_trusted,
    metrics,
    names,
    path,
    problems,
    run,
    said,
    sh,
    spawn,
    stop,
    verdict,
    wait_for,
    warnings,
)
from sandbox import finish  # noqa: F401

open(path("resolv.conf"), "w").write("nameserver 127.0.0.1\n")
sh("mount --bind resolv.conf /etc/resolv.conf")
KEY = "an-input-key-0123"


def clip(name="clip.mp4", seconds=60, size="320x180", kbit=500, gop=50, source="testsrc2", more=""):
    """H.264 and AAC at 25 pictures a second, no two of them alike."""
    sh(
        f"ffmpeg -v error -f lavfi -i {source}=s={size}:r=25 -f lavfi -i sine=r=48000 -t {seconds} -c:v libx264 -preset"
        f" ultrafast"
        f" -pix_fmt yuv420p -g {gop} -sc_threshold 0 -b:v {kbit}k -maxrate {kbit}k -bufsize {kbit}k -c:a aac -b:a 48k"
        f" {more} {name}"
    )
    return name


def encoder(name, url, file="clip.mp4", *flags, before=()):
    """Sends a file in real time."""
    kind = "flv" if url.startswith("rtmp") else "mpegts"
    return spawn(name, ["ffmpeg", "-v", "error", "-re", *before, "-i", file, "-c", "copy", *flags, "-f", kind, url])


def origin(name, *flags, **options):
    """An origin that is given nothing on standard input. Returns its process, its link and its dashboard."""
    process, link = BOX.origin(name, *flags, env={"SWARMCAST_INPUT_KEY": KEY}, **options)
    return process, link, said(name).rsplit("Dashboard at http://", 1)[1].split("/")[0]


def pictures(file):
    """The hash of each picture that ffmpeg decodes from `file`, at its own size, and ffmpeg's complaints."""
    done = sp.run(
        f"ffmpeg -v error -i {file} -map 0:v -autoscale 0 -fps_mode passthrough -f framemd5 -",
        shell=True,
        cwd=WORK,
        capture_output=True,
        text=True,
    )
    return [it.split()[-1] for it in done.stdout.splitlines() if it[0] != "#"], done.stderr.splitlines()


def notes(name):
    """What a program has said, without its status lines."""
    return [it for it in said(name).splitlines() if "Mbit/s to" not in it and " answers, out " not in it]


def tally(name):
    events = BOX.events(name)
    return sum(it["event"] == "played" for it in events), sum(it["event"] != "played" for it in events)
