"""The origin follows an HLS service that refuses anyone without a token. With default settings, whoever has the link,
which is in the page, gets the segments. One control has --require-tickets, and the other --public-input.

    python3 hls_paywall_is_opened_in_silence.py target/release/swarmcast
"""

import os
import time
from pathlib import Path

from hls_rig import playlist, serve
from media_rig import X264, Show, ffmpeg, path, picture, seal, together, tone, verdict

seal()
PACKAGING = "-f hls -hls_time 2 -hls_list_size 0 -hls_segment_filename s%d.ts s.m3u8"
ffmpeg(f"{picture()} {tone()} -t 50 {X264} -g 50 -c:a aac {PACKAGING}")


def watch(name, *options):
    """Whether a viewer with no token got any of the stream, and what the origin said."""
    began = time.time()

    def answer(url, query):
        if query != "token=paid":
            return 403
        if url.endswith(".m3u8"):
            return playlist(min(24, 4 + int((time.time() - began) / 2)), 2, lambda n: f"s{n}.ts?token=paid")
        return Path(path(os.path.basename(url))).read_bytes()

    show = Show(name, serve(answer) + "/live/v.m3u8?token=paid", *options)
    time.sleep(20)
    show.stop()
    # `watch` refuses an HLS input once it has had a keyframe of it.
    got_any = "loader for hls.js" in Path(path(f"{name}.viewer.log")).read_text()
    print(f"{name}: a viewer with no token got some of the stream: {got_any}")
    return got_any, show.log()


r = together(tickets=lambda: watch("tickets", "--require-tickets"), default=lambda: watch("default"))
is_open = r["default"][0] or "--require-tickets" not in r["default"][1]
tickets_hold = not r["tickets"][0] and "Following " in r["tickets"][1]
verdict(tickets_hold and (is_open or watch("public", "--public-input")[0]), is_open)
