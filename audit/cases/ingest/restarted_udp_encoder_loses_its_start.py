"""All that a restarted UDP encoder sends within 0.5 s of the last one's end is thrown away (P419, P131, P41).

The encoder comes back on a new port after 0.1 s, as under systemd, or in the controls after 1 s. Its first group of
pictures is not played, and the recording lacks its keyframe.
"""

from _camera import AAC, H264, Show, Verdict, begin, clip, exported, ffmpeg, sandbox, sp, together
from _packets import PROMPT, send, timetable

box = begin()
match = clip(box, "match.mp4", 24, f"{H264} -g 100 -bf 0 {AAC}", size="160x96")
for half, cut in ("first", "-t 8"), ("second", "-ss 8"):
    ffmpeg(f"{cut} -i {match} -c copy {box.path(half + '.mp4')}")
    ffmpeg(f"-i {box.path(half + '.mp4')} -c copy {PROMPT} {box.path(half + '-ffmpeg.ts')}")
    words = f"""gst-launch-1.0 -q filesrc location={half}.mp4 ! qtdemux name=d d.video_0 ! queue ! h264parse ! m.
        d.audio_0 ! queue ! aacparse ! m. mpegtsmux name=m ! filesink location={half}-gstreamer.ts"""
    sp.run(words.split(), cwd=box.folder, check=True, timeout=60)


def run(muxer, away):
    show = Show(box, f"{muxer}-{away}", "udp")
    viewer = show.watch()
    first, second = (timetable(box.path(f"{it}-{muxer}.ts")) for it in ("first", "second"))
    show.roll()
    send(show, first)
    send(show, [(first[-1][0] + away + due, it) for due, it in second])
    warnings, played = show.warnings(), viewer.judge()
    saved = Verdict(exported(show, "raw.ts", "--raw")[0])
    print(f"{muxer}, away for {away} s:\n  played {played}\n  saved {saved}\n  warnings {warnings}")
    return max(len(set(range(202, 500)) - set(it.numbers)) for it in (played, saved))


lost = together(*[(run, muxer, away) for away in (1, 0.1) for muxer in ("ffmpeg", "gstreamer")])
if any(lost[:2]):
    sandbox.failed("a control lost pictures")
sandbox.verdict(any(lost), f"of 298 pictures, {lost[2]} of ffmpeg's and {lost[3]} of GStreamer's were lost")
