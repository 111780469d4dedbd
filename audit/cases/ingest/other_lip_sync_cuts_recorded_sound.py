"""A change to an encoder whose sound is 900 ms earlier or later against its picture loses or repeats sound.

Control: the same lip sync.
"""

from _camera import AAC, H264, Show, Verdict, begin, ffmpeg, pair, pictures, sandbox, scene, sound, together

box = begin()
camera = box.path("camera.flv")
life = "life=s=32x18:seed=1:r=25:rule=B34/S34,scale=320:180:flags=neighbor,format=yuv420p"
picture = scene().rsplit(" -f lavfi", 1)[0].replace("testsrc2=s=320x180:r=25", life)
noise = "anoisesrc=seed=1:c=pink[l];aevalsrc='0.3*sin(2*PI*(1300*t+5*t*t))':s=48000[r];[l][r]amerge"
ffmpeg(f'{picture} -f lavfi -i "{noise}" -t 44 {H264} -nal-hrd cbr {AAC} -b:a 160k {camera}')
SKEWS = {"same": "anull", "early": "atrim=0.9,asetpts=PTS-STARTPTS", "late": "adelay=900:all=1"}
for name, af in SKEWS.items():
    ffmpeg(
        f"-i {camera} -af {af} -s 256x144 {H264.replace('veryfast', 'ultrafast')} "
        f"-nal-hrd cbr {AAC} -b:a 160k {box.path(name + '.flv')}"
    )


def heard(file: str) -> tuple[float, list[tuple[float, float]]]:
    """Seconds of the camera's sound from 15 s to 30 s that are missing, and each jump."""
    ffmpeg(f"-v quiet -i {file} -vn -af pan=mono|c0=c1 {file}.wav")
    told = [it - 100 for it in sound(file + ".wav") if it]
    told = [
        b
        for a, b, c in zip(told, told[1:], told[2:], strict=False)
        if abs(b - a - 0.1) < 0.05 or abs(c - b - 0.1) < 0.05
    ]
    ordered = sorted(it for it in told if 15 < it < 30)
    return (
        round(sum(b - a - 0.1 for a, b in zip(ordered, ordered[1:], strict=False) if b - a > 0.35), 1),
        [(round(a, 1), round(b, 1)) for a, b in zip(told, told[1:], strict=False) if abs(b - a - 0.1) > 0.25],
    )


def run(mode: str, name: str) -> float:
    nth = list(SKEWS).index(name)
    if mode == "join":
        show, other = pair(box, f"{mode}-{name}", "rtmp")
    else:
        show = other = Show(box, f"{mode}-{name}", "rtmp")
    viewer = show.watch()
    show.encode("main", camera, f"-t {19.8 + 2 * nth} " * (mode != "join") + show.target())
    sandbox.wait_for(lambda: "An encoder connected" in box.said(show.name), 15)
    show.roll()
    show.until(0.6 if mode == "join" else 2)
    other.encode("backup", box.path(name + ".flv"), other.target(is_backup=mode != "join"))
    if mode == "join":
        show.until(22.4)
        box.stop(show.origin)
    show.until(38)
    played = viewer.judge()
    file, said = show.export("all.ts", *[other.name] * (mode == "join"))
    saved, live = heard(file), heard(viewer.file)
    print(f"{name}: viewer {played} sound {live}\n  export {Verdict(pictures(file))} sound {saved}\n  {said}")
    return saved[0]


faults = []
for way in "join", "saved":
    control, *lost = together(*[(run, way, it) for it in SKEWS])
    if control > 0.3:
        sandbox.failed("the control lost sound")
    faults += lost
sandbox.verdict(max(faults) > 0.3, f"seconds of sound that the exports lack: {faults}")
