"""An origin whose log is far behind begins a new epoch, and lists the last video of that log as its first new segment.
HLS players that have had it, and all that followed, get it again (P10, P281, P405, P5914).

One encoder feeds both, with no lag. The origin's disk hangs for 35 s, and the standby takes over. That much is the
control. The standby is killed before that disk recovers. The player is _hls_player.py, which asks only for numbers that
it has not had. """

import sys
from _sides import TRY, both
from _cluster import Cluster
from _record import load


def run(is_fault):
    c = Cluster(sys.argv[1], 1, rates=(400,), cap=8000, budget=60000, hls=True, loss=0)
    audience = c.homes(2, "swarm", (2000, 8000), "open cone") + c.homes(
        2, "tv", (3000, 3000), "cone", kind="television"
    )
    c.start_servers()
    c.join(audience, 3, 3)
    c.at(12, c.fault, c["a"], "disk", 35)
    is_fault and c.at(30 + 0.8 * TRY, c.fault, c["b"], "kill", 1000)
    c.until(68)
    backs = []
    for life in (it for it in load(c.finish()).lives if it.requests):
        got = [
            (it.got, int(label[6:]))
            for it in life.requests
            if it.kind == "segment" and it.status == 200
            for label, _ in it.pictures
        ]
        assert got[0][0] < 28 and got[-1][0] > 60, "a player did not play on"
        backs += [
            f"at {at:.0f} s, picture {frame} after {last}"
            for (_, last), (at, frame) in zip(got, got[1:], strict=False)
            if frame <= last
        ]
    return backs


control, *faults = both(run, 130, tries=6)
print("Where players went back:", faults)
print(f"They did {len(control)} times in the control, and in {sum(map(bool, faults))} tries of 6 with the fault.")
sys.exit(2 if control else int(any(faults)))
