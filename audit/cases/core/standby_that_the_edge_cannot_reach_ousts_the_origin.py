"""The standby loses its link to the site that has the origin and the edge, and takes the lead. All who watch by the
edge then have no picture for as long as that lasts (P46, P52, P54, P488, P400).

The origin and the edge are healthy, and reach each other and every viewer. The control cuts the standby from the origin
only. """

import sys
from _sides import both
from _cluster import Cluster
from _record import load, standstills

START, END = 18, 78


def run(is_fault):
    c = Cluster(sys.argv[1], 1, rates=(400,), cap=8000, budget=60000, hls=True, loss=0)
    swarm, app = c.homes(4, "swarm", (2000, 8000), "open cone"), c.homes(1, "no-udp", (3000, 3000), "office")
    tv = c.homes(1, "tv", (3000, 3000), "cone", kind="television")
    c.start_servers()
    c.join(swarm + app + tv, 3, 3)
    c.at(START, c.fault, c["b"], "cut", 1000, [c["a"], c["edge"]] if is_fault else [c["a"]])
    c.until(END)
    lives = {it.node.group: it for it in load(c.finish()).lives}
    segments = [it.got for it in lives["tv"].requests if it.kind == "segment" and it.status == 200 and it.pictures]
    assert any(it < START for it in segments) and any(it[0] < START for it in lives["no-udp"].out), (
        "nobody was watching"
    )
    times = [START, *(it for it in segments if START < it < END), END]
    return max(standstills(lives["no-udp"], START, END))[0], max(b - a for a, b in zip(times, times[1:], strict=False))


control, fault = both(run, 140)
for name, (app, tv) in [("Cut from the origin", control), ("Cut from the edge too", fault)]:
    print(
        f"{name}: in {END - START} s, an app with no UDP had nothing for {app:.1f} s, and an HLS player for {tv:.1f} s."
    )
sys.exit(2 if max(control) > 12 else int(max(fault) > 12))
