"""A slate that two like encoders have both coded makes them pass for copies of one looping stream, and so for level,
even after it. A backup with more delay then repeats video (P10, P419).

The backup has 4 s more delay, and its keyframes fall between the main one's. The camera is black from 2.5 to 24.5
s, and the main encoder is killed at 33.9 s. In the control there is no slate.
"""

from _camera import AAC, Show, Verdict, begin, clip, exported, ffmpeg, sandbox, together

box = begin()
camera = clip(box, "camera.flv", 44)


def encoding(start, slate_end):
    cover, file = f"drawbox=c=black:t=fill:enable='between(t,2.5,{slate_end})'", box.path(f"{start}-{slate_end}.flv")
    x264 = "-c:v libx264 -threads 1 -preset veryfast -qp 26 -g 50 -sc_threshold 0"
    ffmpeg(f'-i {camera} -vf "{cover}" -ss {start} {x264} {AAC} {file}')
    return file


def run(name, mains, backups):
    show = Show(box, name, "rtmp")
    viewer = show.watch()
    show.roll()
    main = show.encode("main", mains)
    show.until(1 + 4)
    show.encode("backup", backups, show.target(is_backup=True))
    show.until(33.9)
    box.stop(main)
    show.until(45)
    played, export = viewer.judge(), Verdict(exported(show, "all.ts")[0])
    return played, f"{name}:\n  played {played}\n  {viewer.says()}\n  exported {export}"


jobs = [(run, name, encoding(0, end), encoding(1, end)) for name, end in (("no-slate", 0), ("slate", 24.5))]
control, trigger = together(*jobs)
print(control[1], trigger[1], "(The slate's pictures count as spoilt.)", sep="\n")
if control[0].backward or min(max(it[0].numbers, default=0) for it in (control, trigger)) < 900:
    sandbox.failed("the control repeated pictures, or no backup took over")
sandbox.verdict(trigger[0].backward, f"{trigger[0].repeated} pictures were played twice")
