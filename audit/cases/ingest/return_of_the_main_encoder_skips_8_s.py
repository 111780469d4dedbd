"""A main encoder that comes back displaces a healthy backup even where that makes all viewers skip 8 s, which rewinding
and the replay then lack for good. Release 0.5.0 skipped nothing.

The pictures move, and the encoders are level. The backup has a smaller picture and a faster preset. It is on air when
the main one connects, at 6 s. In the control it is a copy of the main one.
"""

from _camera import AAC, FPS, H264, Show, Verdict, begin, clip, exported, ffmpeg, sandbox, together

box = begin()
match, lesser = clip(box, "match.flv", 34), box.path("lesser.flv")
ffmpeg(f"-i {match} -s 256x144 {H264.replace('veryfast', 'ultrafast')} {AAC} {lesser}")


def run(name, backups):
    show = Show(box, name, "rtmp", "--rewind", "1h")
    viewer = show.watch()
    show.roll()
    show.encode("backup", backups, show.target(is_backup=True))
    show.until(6)
    show.encode("main", match, start=6)
    show.until(32)
    played, logged = viewer.judge(), Verdict(exported(show, "log.ts", "--rendition", "0")[0])
    lost = max(len(set(range(4 * FPS, 29 * FPS)) - set(it.numbers)) for it in (played, logged)) / FPS
    return lost, f"{name}:\n  played {played}\n  {viewer.says()}\n  the log has {logged}"


control, trigger = together((run, "copy", match), (run, "lesser", lesser))
print(control[1], trigger[1], sep="\n")
if control[0] > 2:
    sandbox.failed("the control lost video")
sandbox.verdict(trigger[0] > 3, f"{trigger[0]:.1f} s are missing, though neither encoder failed")
