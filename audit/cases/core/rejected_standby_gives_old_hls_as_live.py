"""A standby that a firewall rejects from half-time on, and whose feed does not resume, gives old HLS as live (P409).

Origin b broadcasts, and a stands by. There is no video from 22 s, and from 36 s only b has it. From 30 s a firewall
parts them, and resets TCP. A player comes to a at 64 s. In the control it only drops packets.
"""

import json
import subprocess as sp
import sys

from _cluster import HERE, WORK, seal, sh
from _feeds import FeedCluster

if len(sys.argv) == 2:
    runs = [sp.Popen([sys.executable, "-B", *sys.argv, it]) for it in ("drop", "reset", "reset-trackers")]
    control, *faults = (it.wait() for it in runs)
    sys.exit(2 if control or set(faults) - {0, 1} else max(faults))

seal(300)
mode = sys.argv[2]
trackers = 2 * mode.endswith("trackers")
c = FeedCluster(sys.argv[1], 1, (200,), 24000, budget=0, trackers=trackers, hls=True, loss=0, more=["--rewind", "1h"])
apps, [player] = c.homes(2, "app", (5000, 5000), "open"), c.homes(1, "tv", (5000, 5000), "open", kind="television")
c.start_servers()
c.join(apps, 5, 4)
pair = "{{ {}, {} }}".format(*(c[it].host.ip for it in "ab"))
url = f"http://{c['a'].host.ip}:7350/hls/master.m3u8"
c.at(8, c.fault, c["a"], "kill", 4)
c.at(22, c.feed_fault, "drop", 14)
c.at(22, c.feed_fault, "drop", 100, [c["a"]])
rules = ["ip protocol tcp reject with tcp reset"] * (mode != "drop") + ["drop"]
c.at(30, sh, "nft -f -", "".join(f"add rule ip net cuts ip saddr {pair} ip daddr {pair} {it}\n" for it in rules))
c.at(64, sp.Popen, [*player.host.enter, sys.executable, "-B", f"{HERE}/_hls_player.py", url, f"{WORK}/player"])
c.until(75)
rows = [it for it in map(json.loads, open(f"{WORK}/player")) if it.get("pictures")]
ages = [round(it["got"] - c.began - int(it["pictures"][0][0][6:]) / 25) for it in rows]
c.finish()
print(f"{mode}: the segments were {ages} s old")
sys.exit(2 if not ages else int(ages[0] > 20))
