"""After 20 s of a slow uplink at the origin, every picture stays frozen for about 7 s more, where a few seconds are promised (taken as 5).

    python3 slow_uplink_freezes_after_recovery.py target/release/swarmcast [SEED]
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../promises/check_promises"))
from compare import compare
from judge import group, resumed_within
from runs import DECLARED, USUAL
from stage import Host, Stage


def trial(binary, seed, case):
    s = Stage(binary, seed, [(64, USUAL)])
    a, homes = Host(1), s.make_homes(12, "home", (3000, 12000), "open cone cone")
    s.origin(a, 20000, *DECLARED)
    s.join(homes, 3, 4)
    slow = s.until(24)
    a.uplink(1000 if case == "slow" else None)
    s.until(44), a.uplink(None)
    back = s.now()
    s.until(64)
    r = s.finish()
    _, is_well, saw = resumed_within("P32", r, group(r), slow, back, 5, "after the uplink recovered")
    return r, is_well, saw


compare(trial, "never slow", "slow")
