"""Both origins are given video in bursts that are 2 s apart, and the one on air is killed.
Viewers, with peers or without, must lose nothing. Control: the origin lives."""

from rig import FPS, Feed, Viewer, clip, failed, pair, runs, stop_all, verdict

SECONDS, KILLED_AT, BURST_S = 60, 29, 2
sites = {case: pair(case, 7350 + 2 * nth, 0.01) for nth, case in enumerate(("control", "killed"))}
viewers = {
    (case, peers): Viewer(f"{case}-{peers}", link, "--peers", peers)
    for case, (*_, link) in sites.items()
    for peers in ("share", "none")
}
clock = Feed(SECONDS)
for second in range(SECONDS):
    clock.until(second)
    if second == KILLED_AT:
        sites["killed"][0].kill()
    if second % BURST_S == 0:
        burst = clip(second * FPS, BURST_S * FPS, kbit=300)
        for origin, standby, *_ in sites.values():
            origin.give(burst), standby.give(burst)
clock.until(SECONDS + 3)
stop_all()
lost = dict.fromkeys(sites, 0)
for (case, peers), viewer in viewers.items():
    lost[case] += len(set(range(20 * FPS, 56 * FPS)) - set(viewer.frames()))
    wait = viewer.longest_wait(clock, 20, 56)
    print(f"{case}, --peers {peers}: {runs(viewer.frames())}, and waited up to {wait:.1f} s")
if lost["control"]:
    failed("the control lost pictures")
verdict(lost["killed"], f"viewers lost {lost['killed']} pictures at the takeover")
