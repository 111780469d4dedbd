"""A standby that serves a replay ends the next broadcast for its HLS players, and never takes over (P266, P267).

A pair with --rewind reaches the end. The first origin is started again on its folder, for more video, and later
restarts within 3 s. Meanwhile nginx asks the standby, which answers with the old playlist and EXT-X-ENDLIST.
In the control the standby has gone, as it had in 0.5.0.
"""

import time

from _hls import FPS, Feed, Player, Site, clip, failed, lacking, spans, together, verdict, wait_for

FRAMES = clip(70)


def trial(name, standby_stays):
    site = Site(name, "--hls --rewind 1h --end-after 2")
    site.start("A")
    site.start("B")
    site.nginx()
    Feed(FRAMES[: 14 * FPS], site.inputs())
    if not wait_for(lambda: "plays the replay" in site.said("A"), 60):
        failed("there is no replay")
    time.sleep(8)
    for it in "A" if standby_stays else "AB":
        site.kill(it)
    site.start("A")
    feed = Feed(FRAMES, site.inputs(), 20 * FPS)
    feed.until(32)
    player = Player(site.edge + "/hls/master.m3u8", site.address(1))
    feed.until(40)
    site.kill("A")
    time.sleep(2.5)
    site.start("A")
    feed.until(64)
    print(f"{name}: played {spans(player.frames)}, ended: {player.last.is_ended}, {player.faults} {player.errors}")
    return player.last.is_ended or lacking(player.frames, 54, 58)


control, fault = together(lambda: trial("gone", False), lambda: trial("stays", True))
if control:
    failed("the control's player stopped")
verdict(fault, f"the player {'stopped' if fault else 'went on'} while the broadcast was live")
