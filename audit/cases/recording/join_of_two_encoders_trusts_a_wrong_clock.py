"""Each origin has an encoder, and the standby's clock is wrong. The origin dies at 60 s, and the match goes on to 80 s.
The export must have every picture, with each file in order and the origin's first (P411).
Control: the clocks agree."""

import glob

from _recording import BOX, FPS, Clock, Film, export, failed, ffmpeg, frames_of, pair, path, runs, verdict, wrong_clock

SCENE = "testsrc2=s=256x96:r=25,"
SCENE += "geq=lum='lum(X\\,Y)+(random(0)-0.5)*40*mod(abs(sin(N*12.9898))*43758.5\\,1)':cb=128:cr=128"
# How far ahead the standby's clock is, and when its input begins.
CASES = {"control": (0, 30), "slow": (-50, 30), "fast": (25, 0), "apart": (-50, 59)}
for qp in (30, 31):
    coding = f"-pix_fmt yuv420p -c:v libx264 -preset veryfast -sc_threshold 0 -bf 0 -g 50 -qp {qp} -c:a aac"
    ffmpeg(f"-f lavfi -i {SCENE} -f lavfi -i anoisesrc=seed=1 -t 80 {coding} {qp}.ts")
one, other, film = frames_of("30.ts"), frames_of("31.ts"), Film("30.ts", "31.ts")
pairs, wrong = {tag: pair(tag) for tag in CASES}, {}
for tag, (_, b) in pairs.items():
    b.kill(), b.start(**wrong_clock(CASES[tag][0]))
clock = Clock()
for tag, (a, b) in pairs.items():
    clock.feed(a, one), clock.feed(b, other, lost=range(CASES[tag][1] * FPS)), clock.at(60.4, a.kill)
clock.until(82), BOX.stop_all()
for tag, (a, b) in pairs.items():
    for name, folders in {f"{tag}_ab": (a.name, b.name), f"{tag}_ba": (b.name, a.name)}.items():
        status, notes = export(f"{name}.ts", *folders)
        names = [f"{name}.ts", *glob.glob(path(f"{name}-*.ts"))]
        files = [[it for it in film.pictures(file) if it >= 0] for file in names]
        lost = len(set(range(79 * FPS)).difference(*files))
        steps = sum(abs(late - early - 1) for it in files for early, late in zip(it, it[1:], strict=False))
        wrong[name] = bool(status or lost > 2 or steps > 2 or max(files[0]) > 61 * FPS)
        print(f"{name}: status {status}, {lost} lost, pictures {[runs(it) for it in files]}, and it said {notes!r}")
if wrong["control_ab"] or wrong["control_ba"]:
    failed("the control is not whole")
verdict(any(wrong.values()), f"exports that lack video or have it out of order: {[it for it in wrong if wrong[it]]}")
