"""With a separate tracker, apps on a roomy edge say that they are queued for as long as the origin is down (P17).

Ten apps with no peers watch a paid stream. Nobody waits, and the budget has room for twice as many. The origin is
killed at 25 s. What each app says is read 20 s later. The control has no separate tracker."""

import sys

from _edge_rig import Rig, load, playing, run_both

is_fault = run_both(100)
c = Rig(sys.argv[1], 1, rates=(1000,), cap=5000, budget=80000, trackers=int(is_fault), standby=False, paid=True, loss=0)
apps = c.apps(10, "app")
c.start_servers()
c.join(apps, 8, 5)
c.at(25, c.fault, c["a"], "kill", 1000)
c.until(45)
states = [c.said(it).splitlines()[-1].split(":")[0] for it in apps]
watching = playing(load(c.finish()), 25)
queued = states.count("queued")
print(
    f"{sys.argv[2]}: they say {sorted(set(states))}. Of {len(watching)} who were watching, {queued} say that they are"
    " queued"
)
sys.exit(2 if len(watching) < len(apps) else int(queued > 0))
