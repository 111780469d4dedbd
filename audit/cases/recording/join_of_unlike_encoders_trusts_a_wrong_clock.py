"""Two unlike encoders of a moving scene. The standby's clock is 50 s slow, and the folders have about 30 s in common.
The origin's file must come first, and no file may repeat video (recording.md, "Exporting").
Control: the clocks agree."""

import glob

from _recording import (
    BOX,
    FPS,
    Clock,
    Film,
    export,
    failed,
    ffmpeg,
    frames_of,
    pair,
    path,
    repeats,
    runs,
    verdict,
    wrong_clock,
)

SCENE = "testsrc2=s=256x96:r=25,"
SCENE += "geq=lum='lum(X\\,Y)+(random(0)-0.5)*40*mod(abs(sin(N*12.9898))*43758.5\\,1)':cb=128:cr=128"
SOURCE = "-pix_fmt yuv420p -c:v libx264 -threads 1 -preset ultrafast -qp 5 -c:a pcm_s16le"
ffmpeg(f"-f lavfi -i {SCENE} -f lavfi -i anoisesrc=seed=1 -t 70 {SOURCE} src.mkv")
for name, coding in {"a": "-bf 0 -qp 30", "b": "-bf 3 -b:v 400k -maxrate 500k -bufsize 500k"}.items():
    ffmpeg(f"-i src.mkv -c:v libx264 -threads 1 -preset veryfast -sc_threshold 0 -g 50 {coding} -c:a aac {name}.ts")
one, other, film = frames_of("a.ts"), frames_of("b.ts"), Film("a.ts", "b.ts")
# The standby's clock, when its input begins, and when the origin dies.
CASES = {"control": (0, 20, 52.4)} | {f"t{n}": (-50, n, 52.4) for n in (18, 20, 22)}
pairs, wrong, lost = {tag: pair(tag) for tag in CASES}, [], 0
for tag, (_, b) in pairs.items():
    b.kill(), b.start(**wrong_clock(CASES[tag][0]))
clock = Clock()
for tag, (a, b) in pairs.items():
    clock.feed(a, one), clock.feed(b, other, lost=range(CASES[tag][1] * FPS)), clock.at(CASES[tag][2], a.kill)
clock.until(72), BOX.stop_all()
for tag, (a, b) in pairs.items():
    status, said = export(f"{tag}.ts", a.name, b.name)
    files = [film.pictures(it) for it in [f"{tag}.ts", *glob.glob(path(f"{tag}-[0-9].ts"))]]
    print(tag, status, [runs(it) for it in files], said[:200])
    lost = max(lost, missing := len(set(range(69 * FPS)).difference(*files)))
    if missing or any(map(repeats, files)) or max(files[0]) > 53 * FPS:
        wrong.append(tag)
if "control" in wrong:
    failed("the control is not in order")
verdict(wrong, f"out of order or repeated: {wrong}; those lack at most {lost} pictures")
