"""Two unlike encoders, and a pair with --rewind. The origin dies at about 52 s. Three exports are compared: both
folders, the standby's alone, and the standby's alone with --rendition 0, which reads its copy of the origin's log.
It exits with 1 if a join loses a picture, or if the standby's folder alone does with right clocks or without a word.
"""

import glob

from _recording import BOX, FPS, Clock, Film, export, ffmpeg, frames_of, pair, path, repeats, runs, verdict, wrong_clock

SCENE = "testsrc2=s=256x96:r=25,"
SCENE += "geq=lum='lum(X\\,Y)+(random(0)-0.5)*40*mod(abs(sin(N*12.9898))*43758.5\\,1)':cb=128:cr=128"
SOURCE = "-pix_fmt yuv420p -c:v libx264 -threads 1 -preset ultrafast -qp 5 -c:a pcm_s16le"
ffmpeg(f"-f lavfi -i {SCENE} -f lavfi -i anoisesrc=seed=1 -t 70 {SOURCE} src.mkv")
CODINGS = {"a": "-bf 0 -qp 30", "b": "-bf 3 -b:v 400k -maxrate 500k -bufsize 500k", "c": "-bf 3 -qp 28"}
for name, coding in CODINGS.items():
    ffmpeg(f"-i src.mkv -c:v libx264 -threads 1 -preset veryfast -sc_threshold 0 -g 50 {coding} -c:a aac {name}.ts")
feeds, film = {it: frames_of(f"{it}.ts") for it in "abc"}, Film("a.ts", "b.ts", "c.ts")
# The two encoders, the standby's clock, when its input begins, and when the origin dies.
CASES = {"same": ("b", "b", 0, 20, 52.4), "right1": ("a", "b", 0, 0, 52.4), "right2": ("c", "b", 0, 0, 51.3),
         "right3": ("b", "a", 0, 0, 50.9), "wrong": ("a", "b", -50, 20, 52.4)}
flags = ("--rewind", "1h")
pairs, lost = {tag: pair(tag, (flags, flags)) for tag in CASES}, {}
for tag, (_, b) in pairs.items():
    b.kill(), b.start(**wrong_clock(CASES[tag][2]))
clock = Clock()
for tag, (a, b) in pairs.items():
    one, other, _, begins, dies = CASES[tag]
    clock.feed(a, feeds[one]), clock.feed(b, feeds[other], lost=range(begins * FPS)), clock.at(dies, a.kill)
clock.until(72), BOX.stop_all()
for tag, (a, b) in pairs.items():
    for how, arguments in {"both": (a.name, b.name), "alone": (b.name,), "log": (b.name, "--rendition", "0")}.items():
        status, said = export(f"{tag}_{how}.ts", *arguments)
        names = [path(f"{tag}_{how}.ts"), *glob.glob(path(f"{tag}_{how}[-.]*.ts"))]
        files = [film.pictures(it) for it in names]
        missing = len(set(range(69 * FPS)).difference(*files))
        is_told = how == "alone" and tag == "wrong" and "--rendition 0" in said
        lost[tag, how] = 0 if is_told else missing
        print(f"{tag} {how}: status {status}, {[runs(it) for it in files]}, lacks {missing}")
        print(f"  repeats {repeats(files[0])}: {said[:330]}")
verdict(any(n for (_, how), n in lost.items() if how != "log"), f"pictures that each export lacks: {lost}")
