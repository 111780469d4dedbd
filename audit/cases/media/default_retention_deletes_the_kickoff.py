"""Two hours at 6 Mbit/s are piped in with no pacing and default settings. The export must have every frame of
picture and sound, unchanged and in order. The control is five minutes. It needs 12 GB in TMPDIR.

    TMPDIR=/dev/shm python3 default_retention_deletes_the_kickoff.py target/release/swarmcast
"""

import os
import shutil
import subprocess as sp
import sys
import time

from media_rig import X264, Show, ffmpeg, path, picture, seal, tone, verdict
from recording_rig import coded_frames

seal()
PROGRAM = os.path.abspath(sys.argv[1])
RATE = "-b:v 5800k -maxrate 5800k -bufsize 5800k"
ffmpeg(f"{picture('640x360')} {tone()} -t 60 -vf noise=alls=30:allf=t {X264} -g 50 {RATE} -bf 0 -c:a aac minute.ts")


def is_whole(name, minutes):
    feed = f"-stream_loop {minutes - 1} -i minute.ts -c copy -f mpegts -"
    show = Show(name, "-", watch=None)
    ffmpeg(feed, wait=False, stdout=show.origin.stdin).wait(600)
    show.origin.stdin.close()
    show.origin.wait(120)
    took = time.time() - show.began
    verify = sp.run([PROGRAM, "verify", show.data], capture_output=True, check=False)
    export = sp.Popen([PROGRAM, "export", show.data], stdout=sp.PIPE)
    got, sent = coded_frames(export.stdout), coded_frames(ffmpeg(feed, wait=False, stdout=sp.PIPE).stdout)
    print(
        f"{name}: {minutes} minutes at {os.path.getsize(path('minute.ts')) / 7.5e6:.2f} Mbit/s took {took:.0f} s. "
        f"Exported: {got}. Sent: {sent}. They are {'the same' if got == sent else 'NOT the same'}. "
        f"verify exited with {verify.returncode}, and export with {export.wait()}."
    )
    shutil.rmtree(show.data)
    return got == sent and len(sent.pictures) == minutes * 1500 and verify.returncode == export.returncode == 0


verdict(is_whole("control", 5), not is_whole("match", 120))
