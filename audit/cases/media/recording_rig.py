"""Shared by the checks of the recording: frames as they are coded, a pair of origins, and a ladder's ffmpeg."""

import os
import signal
import subprocess as sp
import time
from typing import NamedTuple

from media_rig import PORTS, Show


class Frames(NamedTuple):
    """Each frame's timestamps, counted from the file's start, with its size and checksum."""

    pictures: list
    sounds: list

    def __str__(self):
        return f"{len(self.pictures)} pictures and {len(self.sounds)} frames of sound"


def coded_frames(file):
    """Reads an open file or a pipe to its end."""
    argv = ["ffmpeg", "-v", "quiet", "-i", "-", "-map", "0:v:0", "-map", "0:a:0", "-c", "copy", "-f", "framemd5", "-"]
    lines = sp.run(argv, stdin=file, capture_output=True, text=True, check=False).stdout.splitlines()
    rows = [line.replace(" ", "").split(",") for line in lines]
    return Frames(*([(*row[1:3], *row[4:6]) for row in rows if row[0] == track] for track in "01"))


def pair(name, *options, host="127.0.0.1"):
    """An origin and its standby, each of which takes MPEG-TS by UDP."""
    port = next(PORTS) + 10
    first = Show(f"{name}-first", "udp", *options, "--standby", f"{host}:{port + 10}", host=host)
    flags = "--standby-for", f"{host}:{port}", "--key", f"{first.data}/key"
    return first, Show(f"{name}-second", "udp", *options, *flags, watch=None, host=host)


def signal_ffmpeg(show, *signals):
    """Sends the origin's ffmpeg these signals, 6 s apart, for as long as it lives."""
    children = sp.run(["pgrep", "-P", str(show.origin.pid), "ffmpeg"], capture_output=True, check=True)
    handle = os.pidfd_open(int(children.stdout.split()[0]))
    for number in signals:
        try:
            signal.pidfd_send_signal(handle, number)
        except ProcessLookupError:
            return
        time.sleep(6)
