"""One ffmpeg feeds an origin and its standby by SRT, with the guide's `tee` and its options. Each origin is restarted
once, as in an upgrade, in three pairs at different moments. A joined MP4 should have every frame of sound once (P132).
Control: no restart."""

import time

from _recording import BOX, KEY, Clock, Film, export, failed, footage, pair, repeats, runs, verdict

RETRY = "attempt_recovery=1:recover_any_error=1:recovery_wait_time=1:drop_pkts_on_overflow=1:restart_with_keyframe=1"
film, RESTARTS = Film(footage("in.ts", 50)), {"control": (), "early": (5, 27), "middle": (7, 29), "late": (9, 31)}
ports = {tag: (9000 + nth, 9010 + nth) for nth, tag in enumerate(RESTARTS)}
pairs = {
    tag: pair(tag, [("--input", f"srt://127.0.0.1:{it}", "--input-key", KEY) for it in own])
    for tag, own in ports.items()
}
clock, encoders, wrong = Clock(), [], {}
for tag, both in pairs.items():
    urls = "|".join(
        f"[f=mpegts]srt://127.0.0.1:{port}?passphrase={KEY}{suffix}&linger=2"
        for port, suffix in zip(ports[tag], ("", "-standby"), strict=False)
    )
    encoders.append(
        BOX.spawn(
            tag,
            [*f"ffmpeg -v warning -re -i in.ts -map 0 -c copy -f tee -use_fifo 1 -fifo_options {RETRY}".split(), urls],
        )
    )
    for moment, origin in zip(RESTARTS[tag], both, strict=False):
        clock.at(moment, lambda origin=origin: (origin.stop(), time.sleep(2), origin.start()))
[it.wait(90) for it in encoders], time.sleep(1), BOX.stop_all()
for tag, (a, b) in pairs.items():
    status, notes = export(tag + ".mp4", a.name, b.name)
    seen, heard = film.pictures(tag + ".mp4"), film.sounds(tag + ".mp4")
    wrong[tag] = repeats(heard) + len(set(range(2250)) - set(heard))
    print(f"{tag}: status {status}, pictures {runs(seen)}, sound {runs(heard)}, and it said {notes!r}")
    if seen[:1200] != list(range(1200)):
        failed("the encoder did not come back")
if wrong["control"]:
    failed("the control went wrong")
verdict(any(wrong.values()), f"frames of sound that are missing or repeated: {wrong}")
