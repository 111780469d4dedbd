"""An origin that plays a file is killed after 10 s, and started again as its systemd unit would.
A viewer should see no picture twice, and should go on from where the file's schedule has reached. Once the file has
ended, or its schedule has, the next start should play it from the beginning. The control is not restarted.

    python3 restart_replays_a_file.py target/release/swarmcast
"""

import os
import subprocess as sp
import time

from media_rig import X264, Show, ffmpeg, path, seal, start, together, tone, verdict

SECONDS = 24
seal()
# Each picture shows its number in ten stripes.
stripes = "color=s=320x180:r=25,geq=lum='40+160*mod(floor(N/pow(2,floor(X/32))),2)':cb=128:cr=128"
ffmpeg(f'-f lavfi -i "{stripes}" {tone()} -t {SECONDS} {X264} -g 50 -c:a aac in.mp4')
ffmpeg("-i in.mp4 -c copy in.ts")


def numbers(file):
    decode = "-vsync passthrough -vf scale=10:1:flags=area -pix_fmt gray -f rawvideo -"
    raw = sp.run(["ffmpeg", "-nostdin", "-v", "quiet", "-i", file, *decode.split()], stdout=sp.PIPE).stdout
    return [sum((it > 120) << bit for bit, it in enumerate(raw[at : at + 10])) for at in range(0, len(raw) - 9, 10)]


def show(name, down_s, *source):
    def run():
        s = Show(name, *source)
        time.sleep(9)
        if down_s:
            s.origin.kill()
            s.origin.wait()
            time.sleep(down_s)
            s.origin = start(s.origin.args, stderr=open(path(f"{name}.again.log"), "wb"), cwd=os.path.dirname(s.data))
        has_ended, took = s.origin.wait(60) == 0, time.time() - s.began
        got = numbers(s.stop().output)
        steps = [after - before for before, after in zip(got, got[1:], strict=False)]
        # A ladder's ffmpeg that starts between two pictures shows the first for two frames.
        held = steps.index(max(steps)) + 1 if "--ladder" in source else None
        faults = {
            "pictures were repeated": any(step < (0 if nth == held else 1) for nth, step in enumerate(steps)),
            "more was skipped than a start and a keyframe take": max(steps) > 25 * (down_s + 8),
            "it did not play to the end": not has_ended or (down_s < 10 and got[-1] < 25 * SECONDS - 5),
            "the next start would not begin afresh": os.path.exists(f"{s.data}/schedule"),
        }
        faults = [what for what, is_so in faults.items() if is_so]
        jumps = [(got[nth], got[nth + 1]) for nth, step in enumerate(steps) if step != 1]
        print(f"{name}: {len(got)} pictures, with jumps {jumps}; ended at {took:.0f} s; faults {faults}")
        return faults

    return run


ladder = ("in.mp4", "--ladder", "180p:400kbit")
r = together(
    control=show("control", 0, "in.ts"),
    ts=show("ts", 0.5, "in.ts"),
    mp4=show("mp4", 0.5, "in.mp4"),
    ladder=show("ladder", 0.5, *ladder),
    past=show("past-the-end", 16, "in.ts"),
    past_ladder=show("past-the-end-of-a-ladder", 16, *ladder),
)
verdict(not r["control"], any(r.values()))
