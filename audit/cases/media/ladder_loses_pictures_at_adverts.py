"""The aspect changes every 4 s, and each time another ffmpeg takes over the ladder. No picture may be lost, even if
each ffmpeg takes 1.8 s to start and as long to exit, as on a busy machine. The control keeps its aspect.

    python3 ladder_loses_pictures_at_adverts.py target/release/swarmcast
"""

import os
import shutil
from pathlib import Path

from feed_rig import numbered
from media_rig import X264, Show, ffmpeg, path, seal, timed_packets, times, together, tone, verdict
from picture_rig import compare

seal()
for clip, aspects in ("steady", ["16/9"] * 4), ("adverts", ["16/9", "4/3"] * 2):
    for n, aspect in enumerate(aspects):
        source = numbered(then=f",trim=start={4 * n},setpts=PTS-STARTPTS,setdar={aspect}")
        ffmpeg(f"{source} -frames 100 {X264} -b:v 1M -bf 0 {n}.h264")
    parts = "|".join(f"{n}.h264" for n in range(len(aspects)))
    ffmpeg(f"-fflags +genpts -r 25 -i concat:{parts} {tone()} -t 16 -c:v copy -c:a aac {clip}.ts")


def trial(name, clip):
    show = Show(name, "udp", "--ladder", "600kbit")

    def run():
        show.send_udp(timed_packets(clip))
        warnings, sent = show.warnings(), show.stop(10).sent()
        sounds = [len(times(it, "a:0")) for it in (sent, clip)]
        print(f"{name}: {sounds[0]} of {sounds[1]} frames of sound; warnings {warnings}")
        compare(f"{name} viewer", [path(clip)], show.output)
        return compare(name, [path(clip)], sent) == ([], []) and sounds[0] >= 0.98 * sounds[1]

    return run


trials = {"control": trial("control", "steady.ts"), "adverts": trial("adverts", "adverts.ts")}
real, slow = shutil.which("ffmpeg"), Path(path("ffmpeg"))
slow.write_text(f'#!/bin/sh\ncase "$*" in *pipe:0*) sleep 1.8; trap "sleep 1.8" EXIT;; esac\n{real} "$@"\n')
slow.chmod(0o755)
os.environ["PATH"] = f"{slow.parent}:{os.environ['PATH']}"
r = together(**trials, slow=trial("slow", "adverts.ts"))
verdict(r["control"], not all(r.values()))
