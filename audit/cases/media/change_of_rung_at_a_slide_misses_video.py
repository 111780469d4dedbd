"""Motion alternates with slides, through three rungs. Viewers who begin on a low rung and climb must miss no picture
after their first, and no rung may begin late, as some do with ffmpeg 7.1. Control: motion throughout."""

import os
import sys
import time

from feed_rig import numbered
from media_rig import X264, Show, ffmpeg, flv_tags, path, publish_rtmp, seal, start, together, tone, verdict
from picture_rig import compare, number, thumbnails

seal()
MIXED = ",select='lt(n,50)+eq(n,99)+between(n,149,175)+eq(n,190)+eq(n,212)+between(n,235,236)+eq(n,286)+gt(n,335)'"


def trial(name, then, options):
    clip = f"{name}.flv"
    ffmpeg(f"{numbered(then=then)} {tone()} -t 16 -fps_mode passthrough {X264} -c:a aac {options} {clip}")

    def run():
        show = Show(name, "rtmp", "--ladder", "180p:800kbit,144p:600kbit,108p:400kbit", watch=None)
        outputs = [path(f"{name}-viewer{nth}.ts") for nth in range(10)]

        def come():
            for output in outputs:
                start([os.path.abspath(sys.argv[1]), "watch", show.link, "--no-port-mapping", "--output", output])
                time.sleep(0.5)

        together(viewers=come, encoder=lambda: publish_rtmp(show, flv_tags(clip)))
        show.stop(8)
        sent = [number(it) for it in thumbnails(path(clip))]
        seen = [{number(it) for it in thumbnails(output)} for output in outputs]
        missed = max(sum(min(got) < it < max(got) and it not in got for it in sent) for got in seen)
        rungs = [show.export(f"{nth}.ts", "--rendition", str(nth)) for nth in range(3)]
        lacking = max(len(compare(name, [path(clip)], it)[0]) for it in rungs)
        print(f"{name}: a viewer missed up to {missed} pictures, and a rung up to {lacking} pictures")
        return missed == lacking == 0

    return run


whole = together(control=trial("control", "", "-bf 0"), a=trial("a", MIXED, "-bf 0"), b=trial("b", MIXED, "-bf 2"))
verdict(whole["control"], not all(whole.values()))
