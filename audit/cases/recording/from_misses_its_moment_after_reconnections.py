"""An SRT encoder starts again nine times. A picture's time is read from the whole export, and given to --from. The clip
should begin at the last keyframe by then, and so have that picture (P133, P431). Fault: as MPEG-TS. Control: as MP4."""

import subprocess as sp
import time

from _recording import KEY, Film, Origin, export, failed, ffmpeg, footage, path, runs, verdict

film, origin, missed = (
    Film(footage("in.ts", 40)),
    Origin("match", "--input", "srt://127.0.0.1:9000", "--input-key", KEY),
    {},
)
ffmpeg("-i in.ts -c copy -f segment -segment_time 3.9 -reset_timestamps 1 part%d.ts")
for nth in range(10):
    ffmpeg(f"-re -i part{nth}.ts -c copy -f mpegts srt://127.0.0.1:9000?passphrase={KEY}&linger=2")
time.sleep(1), origin.stop()
for kind in ("mp4", "ts"):
    export("whole." + kind, "match")
    probe = f"ffprobe -v quiet -select_streams v -show_entries packet=pts_time -of csv=p=0 {path('whole.' + kind)}"
    whole, times = (
        film.pictures("whole." + kind),
        sorted(float(it.strip(",")) for it in sp.check_output(probe.split(), text=True).split()),
    )
    if len(whole) != 1000:
        failed("not all was recorded")
    missed[kind] = 0
    for nth in (110, 510, 810, 910):
        export(f"{nth}.{kind}", "match", "--from", f"{times[nth] - times[0]:.2f}", "--for", "1s")
        got = film.pictures(f"{nth}.{kind}")
        missed[kind] += whole[nth] not in got
        print(f"{kind}: picture {whole[nth]} is {times[nth] - times[0]:.2f} s in, and --from that gives {runs(got)}")
if missed["mp4"]:
    failed("the control missed")
verdict(missed["ts"], f"{missed['ts']} of 4 clips begin after the moment that was asked for")
