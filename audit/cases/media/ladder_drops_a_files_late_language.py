"""With --ladder, a language that begins 14 s into a file of MPEG-TS is dropped. In the control it begins at once.

    python3 ladder_drops_a_files_late_language.py target/release/swarmcast
"""
from media_rig import *

seal()
ffmpeg(f"{picture()} {tone()} {tone(880)} -map 0 -map 1 -map 2 -t 24 {X264} -c:a aac -pes_payload_size 0 control.ts")
open(path("late.ts"), "wb").write(b"".join(p for t, p in timed_packets("control.ts") if pid(p) != 0x102 or t > 14))


def show(file):
    def run():
        s = Show(file, path(file), "--ladder", "180p:400kbit", watch=None)
        s.origin.wait(60)
        got, sent = len(times(s.export(), "a:1")), len(times(file, "a:1"))
        print(f"{file}: {got} of {sent} frames of the second language")
        return got > 0.85 * sent
    return run


r = together(control=show("control.ts"), late=show("late.ts"))
verdict(r["control"], not r["late"])
