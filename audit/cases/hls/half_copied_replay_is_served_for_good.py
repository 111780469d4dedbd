#!/usr/bin/env python3
"""A server that returns empty gives a cut-short HLS replay, with ENDLIST, even once it has copied the rest (P251, P266,
P413).

The first server is lost with its disk 20 s into a match of 44 s. It returns after the end, and a player asks nginx for
the replay. Another asks once the copy is whole. In the control no player asks until then.
"""

import shutil
import time

from _hls import clip, failed, get, hls_replay, lacking, rewind, served, spans, together, verdict

clip(44, kbit=2000, size="320x180")


def trial(name, asks_early):
    site, derby = served(name, cap="30Mbit")
    encoder, master = site.publish(derby), site.edge + "/derby/hls/master.m3u8"
    time.sleep(20)
    site.kill("A")
    shutil.rmtree(site.data("A"))
    encoder.wait(60)
    site.stream("end derby", "B")
    time.sleep(10)
    site.start("A")
    time.sleep(6)
    if asks_early:
        print(f"{name}: the first player got {spans(hls_replay(master, site.address(1))[0])}")
    get(site.url["A"] + "/derby/rewind/lease")
    time.sleep(15)
    copied, _ = rewind(site.url["A"] + "/derby")
    frames, playlist = hls_replay(master, site.address(2))
    print(
        f"{name}: the server now holds {spans(copied)}, and a player gets {spans(frames)}, with ENDLIST"
        f" {playlist.is_ended}"
    )
    if lacking(copied, 2, 16):
        failed("the copy is not whole")
    return lacking(frames, 2, 16)


control, missing = together(lambda: trial("asked-late", False), lambda: trial("asked-early", True))
if control:
    failed("the control's replay is not whole")
verdict(missing, f"the HLS replay lacks {missing:.0f} s of the 14 that were checked")
