"""With --rewind, a standby exits when the match ends, so the replay goes when the first origin is lost (P266, P267).

"`swarmcast origin` does not exit when its input ends." In the control the first origin is lost before the end.
"""

from _hls import Feed, Site, clip, failed, lacking, rewind, spans, together, verdict

FRAMES = clip(20)


def trial(name, lost_at):
    site = Site(name, "--rewind 1h --end-after 3", edge=False)
    site.start("A")
    site.start("B")
    feed = Feed(FRAMES, site.inputs())
    feed.until(lost_at)
    site.kill("A")
    feed.until(36)
    frames, _ = rewind(site.url["B"])
    print(f"{name}: the standby's exit status is {site.process['B'].poll()}, and its replay has {spans(frames)}")
    return lacking(frames, 4, 10)


control, missing = together(lambda: trial("before", 13), lambda: trial("after", 33))
if control:
    failed("the control's replay is not whole")
verdict(missing, f"the replay lacks {missing:.0f} s of the 6 that were checked")
