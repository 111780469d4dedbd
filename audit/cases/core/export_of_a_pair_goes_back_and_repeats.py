"""If the origin's feed has a hole, and the standby starts within it, `export` puts later pictures first and then
repeats them (P132, P433, P411, P6016).

One encoder feeds both. The origin's copy of the feed loses 3 s. The standby is restarted then, or in the control 8 s
earlier. """

import re
import subprocess as sp
import sys
from _sides import both
from _cluster import WORK
from _feeds import FeedCluster


def run(is_fault):
    c = FeedCluster(sys.argv[1], 1, rates=(400,), cap=8000, loss=0, gop=25)
    audience = c.homes(2, "swarm", (2000, 8000), "open cone")
    c.start_servers()
    c.join(audience, 3, 3)
    c.at(16.7 if is_fault else 8.7, c.fault, c["b"], "kill", 0.8)
    c.at(17.3, c.feed_fault, "drop", 3.1, [c["a"]])
    c.until(32)
    c.end_input()
    assert c.wait_for(lambda: all(it.life.ended for it in c.of("origin")), 70), "the origins did not end"
    done = sp.run([c.binary, "export", f"{WORK}/a", "--output", f"{WORK}/match.ts"], capture_output=True, text=True)
    frames = [int(it) for it in re.findall(rb"FRAME0(\d{8})", open(f"{WORK}/match.ts", "rb").read())]
    assert len(frames) > 600, done.stderr
    c.finish()
    return (
        [(a, b) for a, b in zip(frames, frames[1:], strict=False) if b <= a],
        len(frames) - len(set(frames)),
        done.returncode,
    )


control, fault = both(run, 140)
for name, (backs, twice, code) in [("The control", control), ("The fault", fault)]:
    print(f"{name}: the export goes back at {backs}, has {twice} pictures twice, and exits with {code}.")
sys.exit(2 if control[0] else int(bool(fault[0])))
