"""An MP4 export keeps each frame of sound at its own time against the picture, and its times only rise.

It belongs in audit/cases/reports. ffmpeg sends 20 s by SRT, where sound comes up to 0.35 s after its picture. Clips
are cut from each keyframe as MP4, and each frame of sound is held against the source.
Control: the same clips as MPEG-TS.
"""

import json
import subprocess as sp

from _feeds import Origin, begin, clip, sandbox


def frames(path, kind):
    """The time and the checksum of each, as the file has them."""
    bare = "-bsf:a aac_adtstoasc" if kind == "a" else ""
    argv = f"ffmpeg -v quiet -copyts -i {path} -map 0:{kind} -c copy {bare} -f framemd5 -".split()
    sums = [it.split(",")[5] for it in sp.run(argv, capture_output=True, text=True).stdout.splitlines() if it[0] != "#"]
    argv = f"ffprobe -v quiet -select_streams {kind} -show_entries packet=pts_time -of json {path}".split()
    times = [float(it["pts_time"]) for it in json.loads(sp.run(argv, capture_output=True).stdout)["packets"]]
    return list(zip(times, sums, strict=False))


box = begin()
origin = Origin(box, "origin", "srt")
source = clip(box, "source.ts", 20, "-af aeval=random(0)/4:c=same -c:a aac -b:a 64k")
origin.encoder(source).wait(90)
origin.master(is_ended=True)
sent, worst = {digest: time for time, digest in frames(source, "a")}, {}
for container in ("ts", "mp4"):
    for start in range(1, 18, 2):
        path, status, _ = origin.export(f"{start}.{container}", "--from", str(start), "--for", "2s")
        sound = [(time, sent[digest]) for time, digest in frames(path, "a") if digest in sent]
        if status or len(sound) < 50:
            sandbox.failed("a clip has no sound")
        errors = [abs(time - due - (sound[-1][0] - sound[-1][1])) for time, due in sound]
        back = max(one[0] - other[0] for one, other in zip(sound, sound[1:], strict=False))
        worst[container] = max(worst.get(container, 0), *errors)
        print(
            f"{container} from {start} s: {sum(it > 0.005 for it in errors)} frames of sound are misplaced, by up to "
            f"{max(errors) * 1000:.0f} ms, and its times go back by {max(0, back) * 1000:.0f} ms"
        )
if worst["ts"] > 0.005:
    sandbox.failed("the control's sound is misplaced")
sandbox.verdict(worst["mp4"] > 0.005, f"a clip's first sound is {worst['mp4'] * 1000:.0f} ms late")
