"""H.265 comes by Enhanced RTMP, as OBS sends it, to an origin whose ffmpeg is older than 6.1. Nothing is broadcast, and
the origin asks for more processor. It must play and export, and a codec that cannot must be named.
The control is H.264.

    python3 enhanced_rtmp_blames_the_processor.py target/release/swarmcast
"""

import contextlib

from feed_rig import probe
from media_rig import X264, Show, decoded, ffmpeg, flv_tags, path, picture, publish_rtmp, seal, together, tone, verdict

seal()
ffmpeg(f"{picture()} {tone()} -t 20 {X264} -c:a aac clip.flv")
X265 = "-c:v libx265 -preset ultrafast -x265-params log-level=0:keyint=25:pools=2:open-gop=0 -tag:v hvc1"
ffmpeg(f"{picture()} -t 20 {X265} clip.mp4")
H264, data = list(flv_tags("clip.flv")), open(path("clip.mp4"), "rb").read()


def enhanced(codec):
    at = data.rindex(b"hvcC")
    video = [(0, 9, b"\x90" + codec + data[at + 4 : at - 4 + int.from_bytes(data[at - 4 : at], "big")])]
    for n, it in enumerate(probe("clip.mp4", "packet=pos,size,flags,pts_time,dts_time")):
        offset = round(1000 * (float(it["pts_time"]) - float(it["dts_time"])))
        first = (0x90 if "K" in it["flags"] else 0xA0) | (1 if offset else 3)
        header = bytes([first]) + codec + offset.to_bytes(3, "big") * bool(offset)
        video.append((n * 40, 9, header + data[int(it["pos"]) :][: int(it["size"])]))
    return sorted(video + [it for it in H264 if it[1] == 8], key=lambda it: it[0])


def trial(name, tags, *options):
    def run():
        show = Show(name, "rtmp", *options)
        with contextlib.suppress(OSError):
            publish_rtmp(show, tags)
        pictures, sounds = len(decoded(show.stop(6).output)), len(decoded(show.output, "a:0"))
        said = [it for it in show.log().splitlines() if "Dropped the" in it]
        print(f"{name}: {pictures} of 500 pictures and {sounds} of 938 frames of sound; {said}")
        return pictures > 480 and sounds > 900 and len(decoded(show.export())) == 500, " ".join(said)

    return run


r = together(
    control=trial("control", H264),
    plain=trial("plain", enhanced(b"hvc1")),
    ladder=trial("ladder", enhanced(b"hvc1"), "--ladder", "240p:400kbit"),
    other=trial("other", enhanced(b"av01")),
)
verdict(r["control"][0], not (r["plain"][0] and r["ladder"][0] and "av1" in r["other"][1].lower()))
