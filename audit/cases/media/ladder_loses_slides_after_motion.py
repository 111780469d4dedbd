"""Motion turns to slides in the middle of a broadcast, under --ladder. A viewer must get every picture.
The control is the same input with no ladder.

    python3 ladder_loses_slides_after_motion.py target/release/swarmcast
"""

from feed_rig import numbered
from media_rig import X264, Show, ffmpeg, flv_tags, path, publish_rtmp, seal, together, tone, verdict
from picture_rig import compare

seal()
MIXED = ",select='lt(n,50)+eq(n,99)+between(n,149,175)+eq(n,190)+eq(n,212)+between(n,235,236)+eq(n,286)+gt(n,335)'"
ffmpeg(f"{numbered(then=MIXED)} {tone()} -t 16 -fps_mode passthrough {X264} -c:a aac -bf 0 mixed.flv")


def trial(name, *options):
    def run():
        show = Show(name, "rtmp", *options)
        publish_rtmp(show, flv_tags("mixed.flv"))
        show.stop(8)
        missing, wrong = compare(name, [path("mixed.flv")], show.output)
        assert not wrong, wrong
        print(f"{name}: the viewer missed {len(missing)} pictures")
        return not missing

    return run


r = together(control=trial("control"), ladder=trial("ladder", "--ladder", "180p:800kbit"))
verdict(r["control"], not r["ladder"])
