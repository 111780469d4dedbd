"""With --rewind, a standby that was paused, or is cut off and has no input, gives newcomers old HLS as live.

Origin b broadcasts throughout, and a stands by. From 30 s, a is paused until 66 s, or has no input and is cut off from
b. Four players come from 64 s, to a or to nginx. The control has no fault. (P409, P410, P522)
"""

import json
import subprocess as sp
import sys

from _cluster import HERE, WORK, seal
from _feeds import FeedCluster

if len(sys.argv) == 2:
    runs = [sp.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("control", "paused", "cut", "cut-nginx")]
    control, *faults = (it.wait() for it in runs)
    sys.exit(2 if control or set(faults) - {0, 1} else max(faults))

seal(300)
mode = sys.argv[2]
edge = mode.endswith("nginx")
c = FeedCluster(
    sys.argv[1], 1, (200,), 24000, budget=240000 * edge, trackers=2 * edge, hls=True, loss=0, more=["--rewind", "1h"]
)
apps, players = c.homes(2, "app", (5000, 5000), "open"), c.homes(4, "tv", (5000, 5000), "open", kind="television")
c.start_servers()
c.join(apps, 5, 4)


def play(n):
    url = ("http://198.18.3.2:8080" if edge else "http://198.18.1.2:7350") + "/hls/master.m3u8"
    sp.Popen([*players[n].host.enter, sys.executable, "-B", f"{HERE}/_hls_player.py", url, f"{WORK}/p{n}"])


c.at(8, c.fault, c["a"], "kill", 4)
if mode == "paused":
    c.at(30, c.fault, c["a"], "pause", 36)
elif mode != "control":
    c.at(24, c.feed_fault, "drop", 100, [c["a"]])
    c.at(30, c.fault, c["a"], "cut", 100, [c["b"]])
for n in range(4):
    c.at(64 + n * 0.5, play, n)
c.until(95)
ages = []
for n in range(4):
    rows = [it for it in map(json.loads, open(f"{WORK}/p{n}")) if it.get("pictures")]
    made = [int(it["pictures"][0][0][6:]) / 25 for it in rows]
    ages += [round(rows[0]["got"] - c.began - made[0])] if rows else []
    print(f"{mode}: player {n} got {len(made)} segments, made from {made[:1]} to {made[-1:]} s")
c.finish()
print(f"{mode}: the first segments were {ages} s old")
sys.exit(2 if not ages else int(max(ages) > 20))
