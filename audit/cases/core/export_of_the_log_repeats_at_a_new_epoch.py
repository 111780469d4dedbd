"""Where a new epoch begins before the last one stops, `export --rendition 0` has those pictures twice, and says only
that there is a break (P132, P6015).

One encoder feeds both. The origin is restarted, and the standby takes over. That much is the control. The standby's
packets are then lost for 5 s, so the origin begins a new epoch. """

import re
import subprocess as sp
import sys
from _sides import TRY, both
from _cluster import WORK, Cluster


def run(is_fault):
    c = Cluster(sys.argv[1], 1, rates=(400,), cap=8000, loss=0)
    audience = c.homes(3, "swarm", (2000, 8000), "open cone")
    c.start_servers()
    c.join(audience, 3, 3)
    c.at(14.5 + 0.6 * TRY, c.fault, c["a"], "kill", 0.9)
    is_fault and c.at(15.1 + 0.6 * TRY, c.fault, c["b"], "mute", 5)
    c.until(32)
    c.end_input()
    assert c.wait_for(lambda: all(it.life.ended for it in c.of("origin")), 70), "the origins did not end"
    argv = [c.binary, "export", f"{WORK}/a", "--rendition", "0", "--output", f"{WORK}/match.ts"]
    said = sp.run(argv, capture_output=True, text=True).stderr
    frames = re.findall(rb"FRAME0(\d{8})", open(f"{WORK}/match.ts", "rb").read())
    assert len(frames) > 600, said
    c.finish()
    return len(frames) - len(set(frames))


control, *faults = both(run, 140, tries=3)
print(f"The export has {control} pictures twice in the control, and {faults} in three tries with the fault.")
sys.exit(2 if control else int(any(faults)))
