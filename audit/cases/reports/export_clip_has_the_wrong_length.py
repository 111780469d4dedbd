"""P70, P133, P428: `export --from T --for L --output goal.mp4`, as in recording.md, gives a clip of about L.

A broadcast of 30 s by RTMP is cut for 4 s, from 0 s (the control) and from 24 s. ffprobe and Chromium say how long each
is.
"""

import subprocess as sp

from _feeds import Origin, begin, clip, in_chromium, packets, sandbox

box = begin()
origin = Origin(box, "origin")
origin.encoder(clip(box, "source.flv", 30), origin.rtmp).wait(90)
origin.master(is_ended=True)
clips = [origin.export(f"from-{start}.mp4", "--from", str(start), "--for", "4s")[0] for start in (0, 24)]
lengths = []
for start, path, played in zip((0, 24), clips, in_chromium(box, 30, *(f"Chromium={it}" for it in clips)), strict=False):
    argv = ["ffprobe", "-v", "quiet", "-show_entries", "format=start_time,duration", "-of", "csv=p=0", path]
    begins, length = map(float, sp.run(argv, capture_output=True, text=True).stdout.split(","))
    lengths.append(max(length, played["duration"]))
    print(
        f"--from {start} --for 4s: {packets(path, 'v')} pictures; it begins at {begins:.1f} s, "
        f"and lasts {length:.1f} s in ffprobe and {played['duration']:.1f} s in Chromium"
    )
if not 3.5 < lengths[0] < 7:
    sandbox.failed("the control's length is wrong")
sandbox.verdict(lengths[1] > 7, f"a clip of 4 s is said to last {lengths[1]:.1f} s")
