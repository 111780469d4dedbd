"""MPEG-TS goes on under other PIDs after a change of encoder, so a reader loses picture and sound there (P70, P207,
P428).

The main encoder is ffmpeg, by SRT, and is killed at 11 s. The backup sends the same clip with GStreamer, or in the
control with ffmpeg. With H.264 that spoils `export` into MPEG-TS, which is its default. With H.265 it spoils `watch`
too.
"""

from _camera import AAC, Show, begin, clip, exported, gstreamer, sandbox, together

box = begin()
H265 = (
    "-c:v libx265 -preset ultrafast -x265-params keyint=50:scenecut=0:open-gop=0:log-level=none -pix_fmt yuv420p -b:v"
    " 400k"
)
clips = {"h264": clip(box, "h264.mp4", 36), "h265": clip(box, "h265.mp4", 36, f"{H265} {AAC}")}


def run(codec, muxer):
    show, match = Show(box, f"{codec}-{muxer}", "srt"), clips[codec]
    viewer = show.watch()
    show.roll()
    main = show.encode("main", match)
    sandbox.wait_for(lambda: "An encoder connected" in box.said(show.name), 5)
    if muxer == "ffmpeg":
        show.encode("backup", match, show.target(is_backup=True))
    else:
        gstreamer(show, "backup", match, is_backup=True, parser=f"{codec}parse config-interval=-1")
    show.until(11)
    box.stop(main)
    show.until(29)
    counts = [
        len({it.number for it in found} & set(range(400, 600)))
        for found in (viewer.judge().pictures, exported(show, "all.ts")[0])
    ]
    return (
        min(counts),
        f"{show.name}: of the 200 pictures from 16 to 24 s, ffmpeg gets {counts[0]} from watch and {counts[1]} from"
        f" export",
    )


runs = together(*[(run, codec, muxer) for muxer in ("ffmpeg", "gstreamer") for codec in clips])
print(*[it[1] for it in runs], sep="\n")
if min(runs[:2])[0] < 190:
    sandbox.failed("a control lost pictures")
sandbox.verdict(min(runs[2:])[0] < 150, f"as few as {min(runs[2:])[0]} of the backup's 200 pictures follow on")
