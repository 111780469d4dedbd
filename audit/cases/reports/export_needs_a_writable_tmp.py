"""P70, P428: RTMP in other codecs than H.264 and AAC is exported, if there is ffmpeg.

deploy/kubernetes/matches/serve.yaml has a read-only root and mounts nothing on /tmp. The trigger exports a feed
with MP3 sound while the folder for temporary files is read-only, as it is there.
"""

import os
import subprocess as sp

from _feeds import Origin, begin, clip, packets, sandbox

box = begin()
origin = Origin(box, "origin")
origin.encoder(clip(box, "source.flv", 6, "-c:a libmp3lame -ar 44100"), origin.rtmp).wait(60)
origin.master(is_ended=True)
counts = []
for mode in ("rw", "ro"):
    os.mkdir(folder := box.path(mode))
    sp.run(["mount", "-t", "tmpfs", "-o", f"{mode},size=1m", "tmpfs", folder], check=True)
    done = box.run("export", "origin", "--output", f"{mode}.ts", env={**os.environ, "TMPDIR": folder}, text=True)
    sp.run(["umount", folder], check=True)
    counts.append(packets(box.path(f"{mode}.ts"), "v"))
    print(f"{mode}: status {done.returncode}, {counts[-1]} of 150 pictures; {done.stderr.partition(chr(10))[0]}")
if counts[0] < 140:
    sandbox.failed("the control is short")
sandbox.verdict(counts[1] < 140, "whether the export fails with a read-only folder for temporary files")
