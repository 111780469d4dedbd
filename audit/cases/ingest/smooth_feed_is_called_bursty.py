"""U20. The origin warns of `bursty_input`, and blames the encoder's connection, though every frame is on time (P78).

A quiet scene has five busy seconds in it. In the control the whole scene is quiet.
"""

from _camera import AAC, Show, background, begin, clip, sandbox, together
from _packets import PROMPT, send, timetable

box = begin()
CAPPED = "-c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 50 -crf 30 -maxrate 2000k -bufsize 1000k"


def run(name, grain):
    table = timetable(clip(box, name + ".ts", 26, f"{CAPPED} {AAC} {PROMPT}", picture="smptebars", then=grain))
    show, warned = Show(box, name, "udp", "--bitrate", "2200kbit"), 0
    background(send, show, table)
    for second in range(3, 25):
        show.until(second)
        warned += "bursty_input" in show.warnings()
    print(f"{name}: bursty_input at {warned} of 22 looks")
    return warned


control, trigger = together((run, "quiet", ""), (run, "busy", ",noise=alls=60:allf=t:enable='between(t,12,17)'"))
if control:
    sandbox.failed("the control was called bursty too")
sandbox.verdict(trigger, f"a prompt feed was called bursty at {trigger} looks")
