"""With --ladder, a pause of 4 s in the input just after its program tables was taken for a backlog, and the pictures that followed
were not recorded. The control is the same stream with no pause. It needs a machine that does not hold the origin up during the pause.

    python3 ladder_loses_pictures_after_a_pause.py target/release/swarmcast
"""
from media_rig import *

seal()
PICTURES, PROGRAM_MAP = 60, 0x1000
ffmpeg(f"{picture('160x90')} -frames:v {PICTURES} -c:v libx264 -preset ultrafast -pix_fmt yuv420p -threads 1 -g 100 match.ts")
STREAM = open(path("match.ts"), "rb").read()
CUT = [at for at in range(188, len(STREAM), 188) if pid(STREAM[at - 188:at]) == PROGRAM_MAP][12]


def show(name, pause_s):
    def run():
        s = Show(name, "-", "--ladder", "300kbit", watch=None)
        s.send_pipe([(0, STREAM[:CUT]), (pause_s, STREAM[CUT:])])
        s.origin.stdin.close()
        status, recorded = s.origin.wait(60), len(times(s.sent(), "v:0"))
        print(f"{name}: {recorded} of {PICTURES} pictures were exported, and the origin ended with {status}")
        return status == 0 and recorded == PICTURES
    return run


r = together(control=show("control", 0), paused=show("paused", 4))
verdict(r["control"], not r["paused"])
