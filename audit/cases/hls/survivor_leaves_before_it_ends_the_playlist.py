"""With no --rewind, an origin that lacks the last segments exits before it gives HLS players an end (P280).

For the last 8 s the standby hears the origin but cannot copy its playlist, and the origin dies as the input stops.
In the control it can copy to the last.
"""

from _hls import Feed, Player, Site, clip, failed, sh, together, verdict, wait_for

FRAMES = clip(30)


def trial(name):
    site = Site(name, "--hls --end-after 2")
    site.start("A"), site.start("B"), site.nginx()
    feed = Feed(FRAMES, site.inputs())
    feed.until(10)
    players = [Player(site.edge + "/hls/master.m3u8", site.address(it)) for it in range(1, 4)]
    feed.until(22)
    if name == "trial":
        rule = f"type filter hook input priority 0; ip saddr {site.ip['B']} tcp dport 7350 drop;"
        sh(f"{site.enter['A']} nft 'table ip cut {{ chain in {{ {rule} }}; }}'")
    feed.until(30)
    site.kill("A")
    if not wait_for(lambda: site.process["B"].poll() is not None, 60):
        failed("the standby never left")
    wait_for(lambda: not any(it.is_alive() for it in players), 3)
    left = sum(not it.last.is_ended for it in players)
    print(f"{name}: {left} of 3 players have no end. Their playlists' faults: {[it.faults for it in players]}")
    return left


control, left = together(lambda: trial("control"), lambda: trial("trial"))
if control:
    failed("the control's players had no end")
verdict(left > 0, f"{left} players were never told of the end")
