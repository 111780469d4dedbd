"""The picture stops for 16 s under --ladder, and the sound goes on. Viewers start and change rung only at keyframes,
so every rung must repeat the picture as one, and a viewer who comes during the still must hear most of the rest.
The control is motion throughout.

    python3 ladder_has_no_keyframe_in_a_still.py target/release/swarmcast
"""

import itertools
import os
import sys
import time

from feed_rig import numbered, probe
from media_rig import X264, Show, ffmpeg, flv_tags, publish_rtmp, seal, start, times, together, tone, verdict
from picture_rig import number, thumbnails

seal()


def trial(name, then):
    clip = f"{name}.flv"
    ffmpeg(f"{numbered(then=then)} {tone()} -t 22 -fps_mode passthrough {X264} -bf 0 -c:a aac {clip}")

    def run():
        show = Show(name, "rtmp", "--ladder", "180p:800kbit,108p:300kbit", watch=None)

        def come():
            time.sleep(12)
            start([os.path.abspath(sys.argv[1]), "watch", show.link, "--no-port-mapping", "--output", show.output])

        together(viewer=come, encoder=lambda: publish_rtmp(show, flv_tags(clip)))
        show.stop(6)
        rungs = [show.export(f"{nth}.ts", "--rendition", str(nth)) for nth in range(2)]
        packets = [probe(rung, "packet=pts_time,flags") for rung in rungs]
        keys = [[float(it["pts_time"]) for it in rung if "K" in it["flags"]] for rung in packets]
        longest = max(b - a for rung in keys for a, b in itertools.pairwise(rung))
        heard = len(times(show.output, "a:0")) * 1024 / 48_000
        seen = [number(it) for it in thumbnails(show.output)]
        print(f"{name}: keyframes up to {longest:.1f} s apart; the viewer heard {heard:.1f} s from picture {seen[:1]}")
        return longest < 3 and heard > 8 and seen == sorted(seen) and (not then or seen[0] == 89)

    return run


r = together(control=trial("control", ""), still=trial("still", ",select='lt(n,90)+gt(n,489)'"))
verdict(r["control"], not r["still"])
