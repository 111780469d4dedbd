"""A standby whose feed is ahead of the origin's dates its backlog by the origin's last generation. Apps then report too
little delay, and play video that reached the standby over 8 s before (P2, P9, P12).

One encoder feeds both, and reaches the origin 4 s after the standby. The origin is killed. In the control the feeds are
level."""

import sys
from _sides import both
from _feeds import FeedCluster
from _record import frame, load, number


def run(is_fault):
    c = FeedCluster(sys.argv[1], 1, rates=(400,), cap=8000, loss=0, gop=25)
    audience = c.homes(4, "swarm", (2000, 8000), "open cone") + c.homes(1, "no-udp", (3000, 3000), "office")
    c.start_servers()
    c["a"].behind = 100 * is_fault
    c.feed_fault("drop", 10, [c["b"]])  # The standby's feed begins later, so the origin is the first on air.
    c.join(audience, 3, 3)
    c.at(26, c.fault, c["a"], "kill", 1000)
    c.at(25.5, c.fault, audience[0], "pause", 4)
    c.until(44)
    r = load(c.finish())
    first = {it.hash: it.first for it in r.log}
    plays = [
        (it.at - r.went[frame(r, 0, first[it.hash])], it.delay_ms / 1000)
        for life in r.lives
        for it in life.events
        if it.event == "played" and number(it.generation)[0][1] >> 63 and it.hash in first
    ]
    assert len(plays) > 50, "the standby did not take over"
    return max(age - said for age, said in plays), max(age for age, _ in plays)


control, fault = both(run, 100)
for name, (error, age) in [("Level feeds", control), ("The standby's 4 s ahead", fault)]:
    print(
        f"{name}: the delay was reported up to {max(0, error):.1f} s too low, and the oldest video played was {age:.1f}"
        " s old."
    )
sys.exit(2 if control[0] > 0.3 or control[1] > 8 else int(fault[0] > 0.3 or fault[1] > 8))
