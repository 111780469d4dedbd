"""Two unlike encoders show a silent loop of 5 s before the kick-off, and the backup has 4 to 6 s more delay. The origin
lines them up by the wrong round of the loop, and keeps that. When the main one fails in the match, viewers see video
twice (operating.md, "A backup encoder").

Control: what is shown before the kick-off does not repeat.
"""

from _camera import AAC, FPS, H264, Show, Verdict, begin, clip, ffmpeg, sandbox, together

box = begin()
KICK_OFF = 32
camera = clip(box, "camera.flv", 60)
for name, seconds in ("control", KICK_OFF), ("loop", 5):
    graph = f"[0:v]trim=end={seconds},scale=320:180:flags=neighbor,setsar=1,format=yuv420p,loop=9:{seconds * FPS},"
    graph += f"setpts=N/25/TB,trim=end={KICK_OFF}[a];[1:v]trim=start={KICK_OFF},setpts=PTS-STARTPTS[b];[a][b]concat"
    graph += f";[1:a]volume='gt(t,{KICK_OFF})':eval=frame[s]"
    inputs, file = f"-f lavfi -i life=s=32x18:seed=1:r=25 -i {camera}", box.path(name)
    ffmpeg(f'{inputs} -filter_complex "{graph}" -map [s] -r 25 {H264} {AAC} {file}.flv')
    ffmpeg(f"-i {file}.flv -s 256x144 {H264.replace('veryfast', 'ultrafast')} {AAC} {file}-lesser.flv")


def run(name, delay):
    show = Show(box, f"{name}-{delay}", "rtmp")
    viewer = show.watch()
    show.roll()
    main = show.encode("main", box.path(f"{name}.flv"))
    show.until(delay)
    show.encode("backup", box.path(f"{name}-lesser.flv"), show.target(is_backup=True))
    show.until(42)
    box.stop(main)
    show.until(59)
    match = Verdict([it for it in viewer.judge().pictures if KICK_OFF * FPS <= (it.number or 0) < 60 * FPS])
    print(f"{name}, {delay} s: of the match it played {match}; {viewer.says()}")
    return match


control, *faults = together((run, "control", 4), *[(run, "loop", it) for it in (4, 4.5, 5, 6)])
if control.repeated or max(control.numbers) < 46 * FPS:
    sandbox.failed("the control repeated video, or its backup did not take over")
twice = [it.repeated for it in faults]
sandbox.verdict(any(twice), f"pictures of the match that were played twice: {twice}")
