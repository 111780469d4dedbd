"""After a broadcast with no fault, the origin that leaves last says that the folders may lack some of the recording,
though both are whole (P5908).

It takes only that the origin stays a few seconds longer than the standby, as it does to tell those in the queue of the
end. The control has nobody in the queue. """

import subprocess as sp
import sys
from _sides import both
from _cluster import WORK, Cluster


def run(is_fault):
    c = Cluster(sys.argv[1], 1, rates=(400,), cap=4000, loss=0)
    swarm, queue = c.homes(2, "swarm", (2000, 8000), "open cone"), c.homes(6, "no-udp", (3000, 3000), "office")
    c.start_servers()
    c.join(swarm + queue * is_fault, 3, 6)
    c.until(30)
    c.end_input()
    assert c.wait_for(lambda: all(it.life.ended for it in c.of("origin")), 80), "the origins did not end"
    lists = [
        sp.run([c.binary, "verify", "--list", f"{WORK}/{it}"], capture_output=True, text=True).stdout for it in "ab"
    ]
    held = [{line for line in it.splitlines() if line[:1].isdigit()} for it in lists]
    assert held[0] and held[0] == held[1], "the folders do differ"
    doubters = [it.name for it in c.of("origin") if "keep both" in c.said(it)]
    c.finish()
    return doubters


control, *faults = both(run, 150, tries=2)
print(f"Origins that doubted two whole folders: {control} with no queue, and {faults} in two tries with one.")
sys.exit(2 if control else int(any(faults)))
