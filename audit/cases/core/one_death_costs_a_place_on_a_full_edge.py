"""On a full edge behind nginx, one server's death costs an app or an HLS player its place (P170, P247, P290, P511).

Four televisions and four apps watch, and twelve more apps come, some of whom must wait. At 45 s one server loses power
for good. Each run has another: either origin or the open tracker, or the first origin where there are no trackers.
"""

import subprocess
import sys

from _cluster import Cluster, seal
from _record import load

BUDGET_KBPS, DEATH_S, END_S = 40_000, 45, 110

if len(sys.argv) == 2:
    deaths = [("a", "2"), ("b", "2"), ("t0", "2"), ("a", "0")]
    runs = [subprocess.Popen([sys.executable, "-B", *sys.argv, *it]) for it in deaths]
    sys.exit(max(it.wait() for it in runs))

seal(200)
victim, trackers = sys.argv[2], int(sys.argv[3])
c = Cluster(sys.argv[1], 1, rates=(1000,), cap=5000, budget=BUDGET_KBPS, trackers=trackers, hls=True, loss=0)
televisions = c.homes(4, "tv", (5000, 5000), "cone", kind="television")
early, late = (c.homes(n, name, (5000, 5000), "cone", ["--peers", "none"]) for n, name in [(4, "early"), (12, "late")])
c.start_servers()
c.join(televisions, 10, 3), c.join(early, 14, 3), c.join(late, 20, 6)
c.at(DEATH_S, c.fault, c[victim], "power", 1000)
c.until(END_S)
record = load(c.finish())


def moments(life):
    """When it got video."""
    if life.node.kind == "television":
        return [it.got for it in life.requests if it.kind == "segment" and it.status == 200]
    return [row[0] for row in life.out]


def is_refusal(request):
    return request.got > DEATH_S and getattr(request, "text", "").startswith("full")


lives = [it for it in record.lives if it.node.group in ("tv", "early", "late")]
holders = [it for it in lives if any(DEATH_S - 5 < at < DEATH_S for at in moments(it))]
players = [it for it in holders if it.node.kind == "television"]
stills = {}
for life in holders:
    times = [DEATH_S, *(at for at in moments(life) if DEATH_S < at < END_S), END_S]
    stills[life.name] = max(later - at for at, later in zip(times, times[1:], strict=False))
told_full = [it for it in players if any(is_refusal(request) for request in it.requests)]
# With a queue waiting, a place that has gone does not come back.
lost = [it for it in holders if it in told_full or max(moments(it)) < END_S - 5]
of_players, of_apps = (max(stills[it.name] for it in holders if (it in players) == kind) for kind in (True, False))
peak = max(sum(it.bytes for it in record.edge if at <= it.at < at + 10) for at in range(END_S)) * 8 / 1e4 / BUDGET_KBPS
refused = sum(it.status == 429 for it in record.edge)
print(
    f"{victim} of {trackers} trackers: of {len(holders)} holders among {len(lives)}, {len(lost)} lost their places; "
    f"the longest gap was {of_apps:.1f} s for apps and {of_players:.1f} s for players; "
    f"nginx sent {peak:.2f} of the budget, and refused {refused}"
)
sys.exit(2 if len(players) < 4 or not 8 <= len(holders) < len(lives) else int(bool(lost) or peak > 1))
