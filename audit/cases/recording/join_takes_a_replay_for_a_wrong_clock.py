"""Each origin has an encoder, and the clocks are right. The standby has 3 s of a test card at 36 s, is restarted, and
has the match from 42 s. The origin dies at 40 s. At 46 s there is an action replay of 20 s. `export` takes that for a
wrong clock, and no file has what only the standby saved (P411). Control: there is no test card."""

import glob

from _recording import BOX, FPS, Clock, Film, export, failed, ffmpeg, footage, frames_of, pair, path, runs, verdict

SCENE = "testsrc2=s=256x96:r=25,"
SCENE += "geq=lum='lum(X\\,Y)+(random(0)-0.5)*40*mod(abs(sin(N*12.9898))*43758.5\\,1)':cb=128:cr=128"
CUTS = "[0:v]split=3[p][q][r];[p]trim=0:46[x];[q]trim=20:40,setpts=PTS-STARTPTS[y];"
CUTS += "[r]trim=66:70,setpts=PTS-STARTPTS[z];[x][y][z]concat=n=3"
for qp in (30, 31):
    coding = f"-pix_fmt yuv420p -c:v libx264 -preset veryfast -sc_threshold 0 -bf 0 -g 50 -qp {qp} -c:a aac"
    ffmpeg(f"-f lavfi -i {SCENE} -f lavfi -i anoisesrc=seed=1 -filter_complex {CUTS} -t 70 {coding} {qp}.ts")
one, other, film = frames_of("30.ts"), frames_of("31.ts"), Film("31.ts")
card = [b""] * (36 * FPS) + frames_of(footage("card.ts", 3, seed=2))
pairs, clock, lost = {tag: pair(tag) for tag in ("control", "trial")}, Clock(), {}
for tag, (a, b) in pairs.items():
    clock.feed(a, one), clock.feed(b, card if tag == "trial" else []), clock.feed(b, other, lost=range(42 * FPS))
    clock.at(40, lambda it=b: (it.kill(), it.start()))
    clock.at(40.4, a.kill)
clock.until(72), BOX.stop_all()
for tag, (a, b) in pairs.items():
    for name, folders in {f"{tag}_ab": (a.name, b.name), f"{tag}_ba": (b.name, a.name)}.items():
        answer = export(f"{name}.ts", *folders)
        got = {it for file in [f"{name}.ts", *glob.glob(path(f"{name}-*.ts"))] for it in film.pictures(file)}
        missing = [it for it in range(42 * FPS, 69 * FPS) if it not in got]
        lost[name] = len(missing)
        print(f"{name}: no file has {runs(missing)}; {answer}")
if lost["control_ab"] or lost["control_ba"]:
    failed("the control is not whole")
verdict(any(lost.values()), f"pictures that only the standby has, and that the export lacks: {lost}")
