"""After one outage of the encoder's line, `export` of a pair goes back and repeats, with status 0 (P132, P433).

No server fails. One encoder feeds both origins, and reaches the standby 0.5 s later. Its line is down for 4 s,
so each origin has a keyframe that the other lacks. In the control the outage is a second later, and neither has.
"""

import re
import subprocess as sp
import sys
from _sides import both
from _cluster import WORK
from _feeds import FeedCluster


def run(is_fault):
    c = FeedCluster(sys.argv[1], 1, rates=(400,), cap=8000, loss=0)
    c.start_servers()
    c["b"].behind = 12
    c.at(14.25 if is_fault else 15.25, c.feed_fault, "drop", 4)
    c.until(28)
    c.end_input()
    assert c.wait_for(lambda: all(it.life.ended for it in c.of("origin")), 70), "the origins did not exit"
    sp.run([c.binary, "export", f"{WORK}/a", "--output", f"{WORK}/match.ts"], check=True, capture_output=True)
    frames = [int(it) for it in re.findall(rb"FRAME0(\d{8})", open(f"{WORK}/match.ts", "rb").read())]
    assert len(frames) > 500, "the export is short"
    return [(a, b) for a, b in zip(frames, frames[1:], strict=False) if b <= a]


control, fault = both(run, 120)
print(f"Where the export's pictures go back: {control} in the control, and {fault} with the fault.")
sys.exit(2 if control else int(bool(fault)))
