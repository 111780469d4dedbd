"""On machines that stall now and then, a standby costs viewers video that a lone origin would have brought them.

Each origin is stopped for a fifth of the time, for 0.5 to 1 s at once. Control: a lone origin with the same stops.
"""

import sys

from _overload import Host, Rig, report, sandbox, side_by_side

results = side_by_side("lone 2", "pair 2", "pair 3")
if isinstance(results, str):
    kind, seed = results.split()
    rig = Rig(sys.argv[1], loss=2)
    origins = rig.start_pair(60000) if kind == "pair" else [rig.start_origin("a", Host(1), 60000)]
    homes = rig.homes(4, 4000, 20000)
    rig.until(2)
    viewers = [rig.join(it) for it in homes]
    rig.until(12)
    for n, it in enumerate(origins):
        rig.starve([it], 0.2, (500, 1000), 100, int(seed) * 10 + n)
    rig.until(120)
    takeovers = sum("now broadcasting" in note["message"] for it in origins for note in rig.notes(it.name)) - 1
    report(
        {
            "played": rig.mean_share(viewers, 12, 112),
            "takeovers": max(0, takeovers),
            "is void": rig.lag > 1 or bool(rig.wrongs()),
        }
    )

for name, it in results.items():
    print(f"{name}: viewers played {it['played']:.1%}, with {it['takeovers']} takeovers")
lone = results["lone 2"]["played"]
if lone < 0.995 or any(it["is void"] for it in results.values()):
    sandbox.failed("the control missed video, or the machine was too busy")
worst = min(it["played"] for it in results.values())
sandbox.verdict(worst < 0.99, f"viewers of a pair played {worst:.1%}, and those of a lone origin {lone:.1%}")
