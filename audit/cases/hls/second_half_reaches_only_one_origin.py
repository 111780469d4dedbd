"""A second half that only one of a pair is sent must be played, and both must then serve the whole replay (P266, P531).

With `--end-after`, both have ended the first half. In `away`, the standby's encoder stops for good in the first half,
which goes on. In the control both are sent both halves.
"""

import time

from _hls import FPS, Feed, Player, Site, clip, failed, lacking, rewind, spans, together, verdict, wait_for

FRAMES = clip(50)


def trial(name: str, fed: str) -> str:
    """Returns its `name` if it fails."""
    site = Site(name, "--hls --rewind 1h --end-after 2")
    site.start("A")
    site.start("B")
    site.nginx()
    inputs = dict(zip("AB", site.inputs(), strict=True))

    def has_ended(times: int) -> bool:
        return bool(wait_for(lambda: all(site.said(it).count("plays the replay") >= times for it in "AB"), 70))

    if name == "away":
        Feed(FRAMES[: 10 * FPS], [inputs["B"]])
        feed, ends = Feed(FRAMES, [inputs["A"]]), 1
    else:
        Feed(FRAMES[: 12 * FPS], site.inputs())
        if not has_ended(1):
            failed("the first half did not end")
        time.sleep(9)  # A sooner return to only the standby is known issue 7318.
        feed, ends = Feed(FRAMES, [inputs[it] for it in fed], 20 * FPS), 2
    feed.until(26)
    player = Player(site.edge + "/hls/master.m3u8", site.address(1))
    feed.until(50)
    is_over = has_ended(ends)
    replays = [rewind(site.url[it])[0] if site.process[it].poll() is None else [] for it in "AB"]
    print(f"{name}: played {spans(player.frames)}, ended: {is_over}, replays {[spans(it) for it in replays]}")
    is_short = any(lacking(it, 2, 10) or lacking(it, 20, 48) for it in replays)
    return name * bool(not is_over or is_short or lacking(player.frames, 28, 46))


TRIALS = [("control", "AB"), ("first", "A"), ("standby", "B"), ("away", "A")]
control, *trials = together(*(lambda it=it: trial(*it) for it in TRIALS))
if control:
    failed("the control lost video")
verdict(any(trials), f"video was lost in: {[it for it in trials if it]}")
