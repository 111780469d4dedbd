"""Each origin has an encoder of its own, over a still picture with sound. The standby's is 3 s behind or ahead, and the
origin dies. Nothing shows how the two line up, so the export must have all of each, in a file of its own.
Control: the encoders are level."""

from _recording import BOX, FPS, Clock, export, failed, ffmpeg, files_of, frames_of, own_input, pair, pictures, verdict

SOUND = globals().get("SOUND", "anoisesrc=seed=1")
for name, rates in {"one.ts": "-qp 20 -b:a 96k", "other.ts": "-qp 30 -b:a 64k"}.items():
    scene = f"-f lavfi -i smptebars=s=256x144 -f lavfi -i {SOUND} -t 20"
    ffmpeg(f"{scene} -c:v libx264 -g 50 -c:a aac {rates} {name}")
one, other, LAGS = frames_of("one.ts"), frames_of("other.ts"), {"control": 0, "behind": 3, "ahead": -3}
pairs, clock, wrong = {tag: pair(tag) for tag in LAGS}, Clock(), {}
for tag, (a, b) in pairs.items():
    clock.feed(a, [b""] * 75 + one), clock.feed(b, [b""] * (75 + FPS * LAGS[tag]) + other), clock.at(14.4, a.kill)
clock.until(27), BOX.stop_all()
for tag, (a, b) in pairs.items():
    export(tag + ".ts", a.name, b.name)
    export(tag + "-turned.ts", b.name, a.name)
    alone = [export(it.name + ".ts", own_input(it.name)) and pictures(it.name + ".ts") for it in (a, b)]
    wrong[tag] = any([pictures(it) for it in files_of(tag + name)] != alone for name in (".ts", "-turned.ts"))
    if not 19 * FPS < len(alone[1]) <= 20 * FPS:
        failed(f"the standby has {len(alone[1])} pictures")
if wrong["control"]:
    failed("the control is not whole")
verdict(any(wrong.values()), f"whether the files differ from each folder's own export: {wrong}")
