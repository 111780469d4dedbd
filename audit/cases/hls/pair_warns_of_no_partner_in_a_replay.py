"""After the end, two origins serve the replay side by side. Neither may warn that the other is not heard, and send the
operator to look for a fault (P78). Control: on air, the warning comes when the standby dies."""

from _hls import Feed, Site, clip, failed, together, verdict, wait_for

FRAMES, WARNING = clip(20), "Warning (no_partner)"


def trial(name: str) -> bool:
    """Returns whether either origin gives the warning."""
    site = Site(name, "--rewind 1h --end-after 2", edge=False)
    site.start("A")
    site.start("B")
    Feed(FRAMES if name == "control" else FRAMES[:150], site.inputs()).until(5)
    if name == "control":
        site.kill("B")
    elif not wait_for(lambda: all("now plays the replay" in site.said(it) for it in "AB"), 40):
        failed("the broadcast did not end")
    before = {it: site.said(it).count(WARNING) for it in "AB"}
    return bool(wait_for(lambda: any(site.said(it).count(WARNING) > before[it] for it in "AB"), 15))


control, in_replay = together(lambda: trial("control"), lambda: trial("replay"))
if not control:
    failed("a dead standby brought no warning")
verdict(in_replay, f"an origin that serves the replay warned of its healthy partner: {in_replay}")
