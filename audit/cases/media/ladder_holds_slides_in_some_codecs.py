"""Motion alternates with slides under --ladder, in each kind of input that ffmpeg holds back in its own way.
A viewer must get every picture once, and undamaged. The control is H.264 with motion throughout.

    python3 ladder_holds_slides_in_some_codecs.py target/release/swarmcast
"""

from feed_rig import numbered
from media_rig import X264, Show, ffmpeg, path, seal, timed_packets, together, tone, verdict
from picture_rig import compare

seal()
MIXED = ",select='lt(n,60)+eq(n,99)+between(n,140,175)+eq(n,190)+eq(n,212)+eq(n,255)+gt(n,299)'"
SOUND = "-c:a aac -pes_payload_size 0"


def trial(name, options, then=MIXED):
    clip = f"{name}.ts"
    ffmpeg(f"{numbered(then=then)} {tone()} -t 14 -fps_mode passthrough {options} -muxrate 3M {clip}")

    def run():
        show = Show(name, "udp", "--ladder", "180p:800kbit")
        show.send_udp(timed_packets(clip))
        missing, wrong = compare(name, [path(clip)], show.stop(8).output)
        # The deinterlacer has no earlier field for the first picture of all, and blurs it.
        return not missing and wrong in ([], [0] * (name == "interlaced"))

    return run


r = together(
    control=trial("control", f"{X264} {SOUND}", then=""),
    h265=trial("h265", f"-c:v libx265 -preset ultrafast -x265-params log-level=0:keyint=25:pools=2 {SOUND}"),
    interlaced=trial("interlaced", f"-c:v mpeg2video -q:v 3 -bf 2 -flags +ilme+ildct {SOUND}"),
    open_groups=trial("open_groups", f"{X264} -x264-params open-gop=1 {SOUND}"),
    intra_refresh=trial("intra_refresh", f"{X264} -bf 0 -intra-refresh 1 {SOUND}"),
    silent=trial("silent", f"{X264} -an"),
)
verdict(r["control"], not all(r.values()))
