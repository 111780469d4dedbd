"""A pair with no edge and no --rewind. Only the first origin restarts in a break, on its own disk. Once the last
segment is 15 s old, players that were watching get 503 until the video comes again (P251, P405).
Controls: no restart; and a lone origin that restarts."""
import time

from _hls import FPS, Feed, Player, Site, clip, failed, together, verdict

FRAMES = clip(14)


def trial(name, pair, restarts_at, down=0):
    site = Site(name, "--hls", pair=pair, edge=False)
    for it in "AB" if pair else "A":
        site.start(it)
    time.sleep(2)
    feed = Feed(FRAMES[: 13 * FPS], site.inputs())
    player = Player(site.url["A"] + "/hls/master.m3u8", site.address(1))
    if restarts_at:
        feed.until(restarts_at)
        site.kill("A")
        time.sleep(down)
        site.start("A")
        time.sleep(1.5)
        player.errors.clear()
    feed.until(45)
    print(f"{name}: {player.errors}")
    return any("playlist 503" in it for it in player.errors)


PLANS = {"calm": (True, 0), "lone": (False, 16), "early": (True, 16), "late": (True, 32)}
PLANS |= {"slow": (True, 16, 6), "soon": (True, 13.3)}
calm, lone, *faults = together(*(lambda n=n, p=p: trial(n, *p) for n, p in PLANS.items()))
if calm or lone:
    failed("a control was refused")
verdict(any(faults), f"refused: {faults}")
