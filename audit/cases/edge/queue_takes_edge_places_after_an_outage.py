"""With a separate tracker, the queue takes the places on the edge while a lone origin is down (P37, P511, P4).

Twenty apps with no peers want a paid stream, and about seven wait. The origin is killed at 35 s, and is back 45 s
later. The control has the same outage, and no separate tracker."""

import sys

from _edge_rig import Rig, load, playing, run_both

DEATH_S, RETURN_S, END_S = 35, 80, 115

is_fault = run_both(170)
c = Rig(sys.argv[1], 1, rates=(1000,), cap=5000, budget=40000, trackers=int(is_fault), standby=False, paid=True, loss=0)
apps = c.apps(20, "app")
c.start_servers()
c.join(apps, 8, 10)
c.at(DEATH_S, c.fault, c["a"], "kill", RETURN_S - DEATH_S)
c.until(END_S)
r = load(c.finish())
before, after = playing(r, DEATH_S), playing(r, END_S, 5)
print(
    f"{sys.argv[2]}: {len(after - before)} left the queue. Of {len(before)} who were watching, {len(before - after)}"
    " lost their places"
)
sys.exit(2 if not 8 <= len(before) < len(apps) else int(bool(before - after)))
