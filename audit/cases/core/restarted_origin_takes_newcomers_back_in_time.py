"""An origin whose feed is the later, and that restarts while it cannot hear the other, makes apps that have just joined
play seconds of video again (P2, P10, P405, P5973).

One encoder feeds both, and reaches the origin 4 s after the standby. The origin is killed, the standby takes over, and
the origin is started again. The link between the two is then down for 8 s. In the control that link stays up."""

import sys
from _sides import TRY, both
from _feeds import FeedCluster
from _record import load, repeats


def run(is_fault):
    c = FeedCluster(sys.argv[1], 1, rates=(400,), cap=12000, loss=0, gop=25)
    early, late = c.homes(3, "early", (2000, 8000), "open cone"), c.homes(6, "late", (2000, 8000), "open cone")
    c.start_servers()
    c["a"].behind = 100
    c.feed_fault("drop", 10, [c["b"]])  # The standby's feed begins later, so the origin is the first on air.
    c.join(early, 3, 3)
    c.at(24, c.fault, c["a"], "kill", 11.7 + 0.35 * TRY)
    is_fault and c.at(35.5, c.fault, c["a"], "cut", 8, [c["b"]])
    c.join(late, 34, 2.4)
    c.until(50)
    r = load(c.finish())
    assert (
        sum(any(it[0] < 38 for it in life.out) for life in r.lives if life.node.group == "late") >= 2
    ), "nobody had joined"
    return [(name, before - frame + 1) for _, name, frame, before in repeats(r)]


control, *faults = both(run, 110, tries=3)
print("Apps that went back, and by how many pictures:", faults)
print(
    f"Of 9 apps, {len(control)} went back in the control, and {[len(it) for it in faults]} in three tries with the"
    " fault."
)
sys.exit(2 if control else int(any(faults)))
