"""One address takes all of nginx's connections to the origin, and players that hold leases stop.

For 20 s it keeps 90 requests open for parts of the low-latency playlist that have yet to be made. The control has no
such address.
"""

import time

from _hls import Feed, Player, Playlist, Site, clip, failed, get, lacking, together, verdict

FRAMES = clip(45)


def trial(name, requests):
    site = Site(name, "--hls", pair=False, budget="unlimited")
    site.start("A")
    site.nginx()
    feed = Feed(FRAMES, site.inputs())
    feed.until(8)
    player, ages = Player(site.edge + "/hls/master.m3u8", site.address(1)), []
    feed.until(14)
    newest = max(Playlist(*get(site.edge + "/hls/stream.m3u8")[1:]).segments)

    def ask(part):
        while (elapsed := time.time() - feed.began - 14) < 20:
            query = f"_HLS_msn={newest + 2 + int(elapsed / 2)}&_HLS_part={part}"
            get(f"{site.edge}/hls/stream.m3u8?{query}", site.address(2))
            time.sleep(0.02)

    def watch():
        ages.extend(time.sleep(1) or (feed.at - player.frames[-1]) / 25 for _ in range(20))

    together(watch, *[lambda part=part: ask(part) for part in range(requests)])
    feed.until(42)
    print(f"{name}: the player fell {max(ages):.1f} s behind, and met {player.errors}")
    return max(ages) > 8 or bool(lacking(player.frames, 12, 36) or player.errors)


control, beside = together(lambda: trial("alone", 0), lambda: trial("beside", 90))
if control:
    failed("the control's player lost video")
verdict(beside, "whether one address can hold up another's player")
