"""Saved RTMP that resumes between keyframes, after --retain or one damaged block, is exported as if the encoder sent
sound alone. Under --retain the file that was asked for has no picture at all. `export` says that the encoder's settings
changed, and to standard output it fails (P70, P428, P435). Control: the same by SRT."""

import glob
import os
import time

from _recording import BOX, KEY, PORTS, Film, Origin, export, failed, files, footage, path, run, runs, verdict

film, origins, encoders = Film(footage("one.mp4", 24, kbit=2000, more="-g 100")), [], []
for kind in ("srt", "rtmp"):
    for tag, flags in (("retain", ("--retain", "6MB")), ("retain7", ("--retain", "7MB")), ("damage", ())):
        address = f"{kind}://127.0.0.1:{next(PORTS)}"
        origins.append(Origin(f"{kind}-{tag}", "--input", address, "--input-key", KEY, *flags))
        target = f"flv {address}/live/{KEY}" if kind == "rtmp" else f"mpegts {address}?passphrase={KEY}&linger=2"
        encoders.append(BOX.spawn("encoder", f"ffmpeg -v error -re -i one.mp4 -c copy -f {target}".split()))
[it.wait(60) for it in encoders], time.sleep(1), [it.stop() for it in origins]
wrong = []
for name in (it.name for it in origins):
    if name.endswith("damage"):
        with open(files(name, "input")[0], "r+b") as file:
            file.seek(os.path.getsize(file.name) * 9 // 24), file.write(bytes(512))
    status, notes = export(f"{name}.mp4", name)
    parts = [path(f"{name}.mp4"), *sorted(glob.glob(path(f"{name}-?.mp4")))]
    piped = run("export", name).returncode
    print(f"{name}: status {status}, or {piped} to a pipe; files with {[runs(film.pictures(it)) for it in parts]}")
    if len(parts) > 1 or piped:
        wrong.append(name)
if any(it.startswith("srt") for it in wrong):
    failed("the control was split")
verdict(wrong, f"exports that are split around a file with no picture: {wrong}")
