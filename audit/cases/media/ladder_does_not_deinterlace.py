"""A 1080i50 feed of one fast ball goes through --ladder. The two fields are scaled as one picture, so the viewer sees
two faint balls. The control is the same scene at 1080p25.

    python3 ladder_does_not_deinterlace.py target/release/swarmcast
"""

import itertools
import time

from media_rig import X264, Show, ffmpeg, path, seal, timed_packets, tone, verdict

seal()
SCENE = "color=0x106020:s=1920x1080:r=50[a];color=white:s=48x48:r=50[b];[a][b]overlay=x='100+mod(n,20)*80':y=516"


def trial(name, fields, flags):
    video = f"{X264} -preset ultrafast -b:v 4M -maxrate 4M -bufsize 4M {flags}"
    ffmpeg(f'-f lavfi -i "{SCENE},{fields}" {tone()} -t 6 {video} -c:a aac {name}.ts')
    show = Show(name, "udp", "--ladder", "720p:2Mbit")
    show.send_udp(timed_packets(f"{name}.ts"))
    time.sleep(5)
    middle = "crop=iw:8,scale=640:1:flags=area"
    ffmpeg(f"-i {show.stop().output} -vsync passthrough -vf {middle} -pix_fmt gray -f rawvideo {name}.raw")
    raw = open(path(f"{name}.raw"), "rb").read()
    runs = [itertools.groupby(it > 120 for it in raw[at : at + 640]) for at in range(0, len(raw), 640)]
    balls = [sum(is_ball and len(list(run)) > 8 for is_ball, run in row) for row in runs]
    wrong = sum(it != 1 for it in balls)
    print(f"{name}: {wrong} of {len(balls)} pictures do not show one ball")
    return wrong, len(balls)


control = trial("control", "framestep=2", "")
wrong, count = trial("interlaced", "interlace=lowpass=0", "-flags +ildct+ilme")
verdict(control[0] == 0 and min(control[1], count) > 50, wrong > count / 10)
