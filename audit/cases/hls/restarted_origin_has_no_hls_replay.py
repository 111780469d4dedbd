"""An origin that is restarted after the end refuses HLS players the replay, which its leases still give (P251).

In the control it is not restarted.
"""

import time

from _hls import Feed, Site, clip, failed, hls_replay, lacking, rewind, spans, together, verdict

FRAMES = clip(14)


def trial(name, is_restarted):
    site = Site(name, "--hls --rewind 1h --end-after 3", pair=False, edge=False)
    site.start("A")
    Feed(FRAMES, site.inputs()).until(23)
    if is_restarted:
        site.kill("A")
        site.start("A")
    time.sleep(8)
    logged, _ = rewind(site.url["A"])
    frames, playlist = hls_replay(site.url["A"] + "/hls/master.m3u8")
    print(f"{name}: leases give {spans(logged)}, and HLS {spans(frames)}; it ends {playlist.text[-60:]!r}")
    return lacking(frames, 4, 12)


control, missing = together(lambda: trial("running", False), lambda: trial("restarted", True))
if control:
    failed("the control's replay is not whole")
verdict(missing, f"the HLS replay lacks {missing:.0f} s of the 8 that were checked")
