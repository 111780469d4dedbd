"""Two unlike encoders show one lively scene, and the backup's sound is 200 or 300 ms later against its picture. At the
change, viewers skip 8 s, though the pictures show the delay beyond doubt (operating.md, "A backup encoder").

Control: both put the sound alike.
"""

from _camera import AAC, FPS, H264, Show, begin, ffmpeg, sandbox, scene, together

box = begin()
camera, SKEWS = box.path("camera.flv"), (0, 200, 300)
life = "life=s=32x18:seed=1:r=25:rule=B34/S34,scale=320:180:flags=neighbor,format=yuv420p"
picture = scene().rsplit(" -f lavfi", 1)[0].replace("testsrc2=s=320x180:r=25", life)
ffmpeg(f"{picture} -f lavfi -i anoisesrc=seed=1:c=pink -t 50 {H264} -nal-hrd cbr {AAC} {camera}")
for skew in SKEWS:
    coding = f"-s 256x144 {H264.replace('veryfast', 'ultrafast')} -nal-hrd cbr {AAC}"
    ffmpeg(f"-i {camera} -af adelay={skew} {coding} {box.path(f'{skew}.flv')}")


def run(skew):
    show = Show(box, f"skew{skew}", "rtmp")
    viewer = show.watch()
    show.roll()
    main = show.encode("main", camera)
    show.until(0.6)
    show.encode("backup", box.path(f"{skew}.flv"), show.target(is_backup=True))
    show.until(21 + 4 * SKEWS.index(skew))
    box.stop(main)
    show.until(43)
    played = viewer.judge()
    print(f"{skew} ms: {played}")
    return len(set(range(10 * FPS, 40 * FPS)) - set(played.numbers)) / FPS


control, *faults = together(*[(run, it) for it in SKEWS])
if control > 4:
    sandbox.failed("the control skipped too")
sandbox.verdict(max(faults) > 4, f"viewers skipped {faults} s, and {control} s in the control")
