"""If both origins die and only the one that stood by returns, HLS players lose over 30 s, and apps up to 30 s (P409,
P4500).

One encoder feeds both with no lag. The standby leads, after an earlier takeover. Both are killed, as by a power
cut, and one is back after 1 s: the passive one, or in the control the leader. Release 0.7.0 loses 4 s either way.
"""

import sys
from _sides import both
from _cluster import Cluster
from _record import load, seconds_missed
from _video import FPS


def run(is_fault):
    c = Cluster(sys.argv[1], 1, rates=(400,), cap=8000, budget=60000, hls=True, loss=0)
    audience = c.homes(2, "swarm", (2000, 8000), "open cone")
    audience += c.homes(2, "tv", (3000, 3000), "cone", kind="television")
    c.start_servers()
    c.join(audience, 3, 3)
    c.at(12, c.fault, c["a"], "kill", 3)
    # The passive one goes first, so that it cannot take over in between.
    c.at(23, c.fault, c["a"], "kill", 2 if is_fault else 1000)
    c.at(24, c.fault, c["b"], "kill", 1000 if is_fault else 1)
    c.until(76)
    r, hls, apps = load(c.finish()), [], []
    for life in r.lives:
        if life.requests:
            segments = [it for it in life.requests if it.kind == "segment" and it.status == 200]
            frames = {int(label[6:]) for it in segments for label, _ in it.pictures}
            assert min(frames) < 20 * FPS and max(frames) > 66 * FPS, "a player did not play on"
            hls.append(len(set(range(20 * FPS, 66 * FPS)) - frames) / FPS)
        elif life.node.kind == "viewer":
            apps.append(seconds_missed(r, life, 20, 66))
    return max(hls), max(apps)


control, fault = both(run, 150)
for name, (hls, apps) in [("the leader", control), ("the passive one", fault)]:
    print(f"When {name} returned, an HLS player lost {hls:.0f} s, and an app {apps:.0f} s.")
sys.exit(2 if max(control) > 10 else int(max(fault) > 10))
