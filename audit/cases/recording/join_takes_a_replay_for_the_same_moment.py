"""The origin dies at 20 s, and the standby's input begins at 22 s, so their folders have no moment in common. Something
from before is shown or heard again at 28 s: an action replay, or only a jingle. `export` takes that for the same
moment, and leaves out all that the standby has before it (recording.md, "Exporting").

Control: nothing comes twice.
"""

from _recording import BOX, FPS, Clock, Film, export, failed, ffmpeg, frames_of, pair, runs, verdict

SCENE = "-f lavfi -i life=s=64x36:seed=1:r=25,scale=256:144 -f lavfi -i anoisesrc=seed=1:c=pink"
CUTS = "[{0}:{1}]{2}split=3[p][q][r];[p]{2}trim=0:28[x];[q]{2}trim=15:21,{2}setpts=PTS-STARTPTS[y];"
CUTS += "[r]{2}trim=34:44,{2}setpts=PTS-STARTPTS[z];[x][y][z]concat=n=3:{3}"
EDITS = {
    "control": "",
    "replay": "-filter_complex " + CUTS.format(0, "v", "", "v=1:a=0"),
    "jingle": "-filter_complex " + CUTS.format(1, "a", "a", "v=0:a=1[s] -map 0:v -map [s]"),
}
for tag, edit in EDITS.items():
    coding = "-pix_fmt yuv420p -c:v libx264 -preset veryfast -g 50 -sc_threshold 0 -b:v 400k -c:a aac"
    ffmpeg(f"{SCENE} {edit} -t 44 {coding} {tag}-feed.ts")
pairs, clock, lost = {tag: pair(tag) for tag in EDITS}, Clock(), {}
for tag, (a, b) in pairs.items():
    frames = frames_of(f"{tag}-feed.ts")
    clock.feed(a, frames), clock.feed(b, frames, lost=range(22 * FPS)), clock.at(20.4, a.kill)
clock.until(45), BOX.stop_all()
for tag, (a, b) in pairs.items():
    film, answer = Film(f"{tag}-feed.ts"), export(f"{tag}.ts", a.name, b.name)
    export(f"{tag}-alone.ts", b.name)
    joined, alone = film.pictures(f"{tag}.ts"), film.pictures(f"{tag}-alone.ts")
    lost[tag] = len(set(alone) - set(joined))
    print(f"{tag}: the standby has {runs(alone)}, and the join {runs(joined)}; {answer}")
if lost["control"]:
    failed("the control is not whole")
verdict(any(lost.values()), f"pictures that only the standby has, and that the join lacks: {lost}")
