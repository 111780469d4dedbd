"""An encoder starts at 180 lines and rises to 720, or goes from 4:3 to 16:9. With --ladder, viewers keep the first size
and the first proportions. The control is at 720 lines throughout.

    python3 ladder_keeps_its_first_size.py target/release/swarmcast
"""

from feed_rig import probe
from media_rig import X264, Show, ffmpeg, picture, seal, timed_packets, together, tone, verdict

seal()
H264 = f"{X264} -preset ultrafast"
H265 = "-c:v libx265 -preset ultrafast -x265-params log-level=0:keyint=25:pools=2:open-gop=0:bframes=0"
LOW, HIGH = picture("320x180"), picture("1280x720")
NARROW, WIDE = [f"{picture('720x576')},setdar={it}" for it in ("4/3", "16/9")]


def trial(name, halves, codec, right):
    timed = []
    for at, source in zip((0, 4), halves, strict=True):
        ffmpeg(f"{source} {tone()} -t 4 {codec} -c:a aac -output_ts_offset {10 + at} {name}{at}.ts")
        timed += timed_packets(f"{name}{at}.ts", at)

    def run():
        show = Show(name, "udp", "--ladder", "720p:2Mbit")
        show.send_udp(timed)
        sizes = [(it["width"], it["height"]) for it in probe(show.stop(8).output, "frame=width,height")]
        print(f"{name}: {len(sizes)} of 200 pictures, from {sizes[0]} to {sizes[-1]}")
        return sizes[-90:] == [right] * 90 and len(sizes) >= 190

    return run


r = together(
    control=trial("control", (HIGH, HIGH), H264, (1280, 720)),
    rises=trial("rises", (LOW, HIGH), H264, (1280, 720)),
    h265=trial("h265", (LOW, HIGH), H265, (1280, 720)),
    widens=trial("widens", (NARROW, WIDE), H264, (1024, 576)),
    mpeg2=trial("mpeg2", (NARROW, WIDE), "-c:v mpeg2video -b:v 2M", (1024, 576)),
)
verdict(r["control"], not all(r.values()))
