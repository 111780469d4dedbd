"""While two servers are apart, the standby sets a title, and then the first server sets it twice.

"The later holds. The stream's `warnings` give the other value." Control: the first server sets it once.
"""

import time

from _serve import failed, join, pair, part, verdict

first, standby = pair("pair", 1)
EDITS = {"once": 1, "twice": 2}
for name in EDITS:
    first.add(name)
part(first, standby, "reject with tcp reset")
for name, count in EDITS.items():
    standby.add(name, title="From the standby")
    for nth in range(count):
        time.sleep(0.2)
        first.add(name, title=f"From the first, {nth}")
join(first, standby)
time.sleep(4)
is_warned = {name: any("From the standby" in it for it in first.show(name)["warnings"]) for name in EDITS}
print(f"a warning gives the standby's title: {is_warned}")
if not is_warned["once"]:
    failed("the control has no warning")
verdict(
    not is_warned["twice"], "there is a warning" if is_warned["twice"] else "the standby's change was lost in silence"
)
