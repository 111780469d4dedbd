"""A slow copy, by recording.md's steps, of a live origin whose disk is filling. The folder begins with a run that
played a file, so trimming makes a hole in the log, and renames the hole's note as it grows. The copy misses the note.
Control: the same copy once the origin has stopped."""

import os
import subprocess as sp

from _recording import BOX, Clock, Origin, failed, footage, frames_of, path, small_disk, verdict, verify, wait_for

frames = frames_of(footage("film.ts", 60, kbit=6000))
small_disk("m", 80)
Origin("m", "--input", footage("trailer.ts", 3, kbit=6000)).process.wait(30)
origin = Origin("m")
Clock().feed(origin, frames)
if not wait_for(lambda: any("-" in it for it in os.listdir(path("m/log"))), 55):
    failed("nothing was trimmed")


def copy(to):
    """The log's first megabytes take three seconds to go, as over a network."""
    steps = f"mkdir {to}; tar -C m -c link input.ends log.ends input | tar -C {to} -x"
    steps += f"; tar -C m --sort=name -c log | (sleep 3; tar -C {to} -x)"
    said = sp.run(steps, shell=True, cwd=BOX.folder, capture_output=True, text=True).stderr
    status, text = verify(to)
    flaws = [it for it in text.split(" | ") if "at byte" in it]
    print(to, status, flaws, [it for it in said.splitlines() if ".trimmed" in it])
    return status


live = copy("live")
own = verify("m")[0]
origin.stop()
if own or copy("stopped"):
    failed("the control failed")
verdict(live, "verify of a copy that lacks no video")
