"""With no edge, a restart in a break gave players that were watching 503 until the video came again (P251, P405).

The origin is killed early or late in the break, with a window or none. In the control it runs on.
"""

import time

from _hls import FPS, Feed, Player, Site, clip, failed, lacking, spans, together, verdict

FRAMES = clip(64)


def trial(name, flags, restarts_at):
    site = Site(name, "--hls " + flags, pair=False, edge=False)
    site.start("A")
    feed = Feed(FRAMES[: 13 * FPS], site.inputs())
    player = Player(site.url["A"] + "/hls/master.m3u8", site.address(1))
    if restarts_at:
        feed.until(restarts_at)
        site.kill("A")
        site.start("A")
        time.sleep(1)
        player.errors.clear()
    feed.until(44)
    refusals = [it for it in player.errors if "playlist" in it]
    Feed(FRAMES, site.inputs(), 44 * FPS).until(63)
    print(f"{name}: the player got {spans(player.frames)}, and saw {player.faults + refusals}")
    return bool(refusals or player.faults or lacking(player.frames, 48, 56))


PLANS = {
    "control": ("", 0),
    "early": ("", 15),
    "late": ("", 32),
    "early-window": ("--rewind 1h", 15),
    "late-window": ("--rewind 1h", 32),
}
control, *faults = together(*(lambda name=name, plan=plan: trial(name, *plan) for name, plan in PLANS.items()))
if control:
    failed("the control's player was let down")
verdict(any(faults), "whether a player was let down")
