"""One origin's pipe closes, and viewers are told that the match is over, though the other's goes on (P45, P488, P409).

The second argument chooses when it closes:
    break   the broadcasting origin's, in a break of 4 s in the video (the default)
    pause   the same, while the standby is paused for 4 s
    parted  the standby's, 6 s into a cut of 8 s between the two origins
The control closes the broadcasting origin's pipe with no break or fault, and starts that origin again.
"""
import sys
from _cluster import seal
from _feeds import FeedCluster
from _record import load

seal(150)
when = (sys.argv[2:] or ["break"])[0]
c = FeedCluster(sys.argv[1], 21, rates=(300,), cap=8000, loss=0)
apps = c.homes(5, "swarm", (1000, 8000), "open cone")
c.start_servers()
c.join(apps, 3, 3)
c.until(12)
c.close_feed(c.active(), 10)
c.until(36)
active, passive = c.active(), c.passive()
if when == "parted":
    c.fault(passive, "cut", 8, [active])
    c.at(42, c.close_feed, passive)
elif when == "pause":
    c.fault(passive, "pause", 4)
    c.at(36.5, c.close_feed, active)
else:
    c.feed_fault("drop", 4)
    c.at(39, c.close_feed, active)
c.until(62)
lives = [it for it in load(c.finish()).lives if it.node.kind == "viewer"]
control, after = [sum(any(t < it[0] < t + 5 for it in life.out) for life in lives) for t in (30, 56)]
told = sum(any("has ended" in line for line in it.said) for it in lives)
print(f"Of 5 viewers, {control} played after the control and {after} after the trigger. {told} were told of an end.")
sys.exit(2 if control < 5 else int(after < 5))
