"""A dead or silent edge costs an app on HTTP alone at most 2 s of picture, if there is another source.

That is a second edge beside a cap with no room, or else room in the cap. The edge fails at 15 s and stays so, for
longer than the app leaves it alone. In the control it does not fail.
"""

import subprocess as sp
import sys

from _edge import watch

if len(sys.argv) == 2:
    setups = [("pass", "origin")] + [(fault, other) for fault in ("hold", "close") for other in ("origin", "second")]
    runs = [sp.Popen([sys.executable, "-B", *sys.argv, *it]) for it in setups]
    control, *faults = (it.wait() for it in runs)
    sys.exit(2 if control or set(faults) - {0, 1} else max(faults))

fault, other = sys.argv[2:]
cap = "5Mbit" if other == "second" else "50Mbit"
asked = []
still, skipped = watch(60, lambda now, _: asked.append(now) or (fault if now > 15 else "pass"), cap, other == "second")
if not any(14 < it <= 15 for it in asked):
    print("It was not fetching from the edge")
    sys.exit(2)
print(f"{fault}, {other}: {still:.2f} s")
sys.exit(int(still > 2 or skipped > 0))
