"""The disk stands still for 40 s under an input of 8 Mbit/s by SRT, which is 42 MB. The manual says that up to 128 MB
of input waits in memory for a slow disk (P134), so the export should be whole. Control: the disk stands still for 5
s."""

import time

from _recording import (
    BOX,
    FPS,
    KEY,
    Clock,
    Film,
    Origin,
    export,
    failed,
    footage,
    freeze,
    real_disk,
    runs,
    said,
    verdict,
    verify,
)

film, stalls, origins = Film(footage("in.ts", 60, kbit=8000)), {"control": 5, "fault": 40}, {}
RETRY = (
    "-attempt_recovery 1 -recover_any_error 1 -recovery_wait_time 1 -drop_pkts_on_overflow 1 -restart_with_keyframe 1"
)
for nth, name in enumerate(stalls):
    real_disk(name, 400)
    origins[name] = Origin(name, "--input", f"srt://127.0.0.1:{9000 + nth}", "--input-key", KEY, "--keep-late-encoder")
clock, encoders = Clock(), []
for nth, (name, seconds) in enumerate(stalls.items()):
    url = f"srt://127.0.0.1:{9000 + nth}?passphrase={KEY}&linger=2"
    encoders.append(
        BOX.spawn(
            name + "-encoder",
            [*f"ffmpeg -v warning -re -i in.ts -map 0 -c copy -f fifo -fifo_format mpegts {RETRY}".split(), url],
        )
    )
    clock.at(6, lambda name=name, seconds=seconds: (freeze(name, True), time.sleep(seconds), freeze(name, False)))
[it.wait(100) for it in encoders], time.sleep(1)
lost = {}
for name, origin in origins.items():
    origin.stop()
    status, notes = export(name + ".ts", name)
    got = film.pictures(name + ".ts")
    lost[name] = len(set(range(1450)) - set(got))
    print(
        f"{name}, a stall of {stalls[name]} s: export has {runs(got)}, with status {status}, and said {notes!r}\n "
        f" verify: {verify(name)}"
    )
    print(
        "  the origin said of the recording:", [it for it in said(name).splitlines() if "ecording" in it or "NOT" in it]
    )
if lost["control"]:
    failed("the control lost video")
verdict(lost["fault"], f"{lost['fault']} pictures ({lost['fault'] / FPS:.0f} s) were not recorded")
