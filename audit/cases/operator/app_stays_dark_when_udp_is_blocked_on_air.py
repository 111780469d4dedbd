"""A firewall begins to drop a viewer's UDP while it watches. `watch` never tries TCP again, and says only "waiting for
video". P3, P17, P28.

The control is a viewer that starts behind the same firewall at that moment, and plays by HTTP.
"""

import time

from _common import Origin, Viewer, failed, said, sh, verdict, wait_for

o = Origin("origin", "--cap", "30Mbit", "--bitrate", "500kbit", "--listen", "11.1.0.1:7350")
time.sleep(5)
earlier = Viewer("earlier", o.link, "--listen", "11.20.0.1:5000")
time.sleep(10)
earlier.plays() or failed("nothing played before the block")
sh(
    "nft 'add table inet t; add chain inet t c { type filter hook input priority 0; };"
    " add rule inet t c udp sport 5000 drop; add rule inet t c udp dport 5000 drop'"
)
blocked = time.time()
control = Viewer("control", o.link, "--listen", "11.21.0.1:5000")
wait_for(lambda: time.sleep(1) or earlier.plays(blocked + 8), 100)
counts = [len(it.plays(blocked + 8)) for it in [earlier, control]]
print("it says:", said("earlier").splitlines()[-1])
if not control.plays():
    failed("the control did not play")
verdict(
    not counts[0],
    f"in {time.time() - blocked:.0f} s after the block, the earlier viewer played {counts[0]} generations and the"
    f" newcomer {counts[1]}",
)
