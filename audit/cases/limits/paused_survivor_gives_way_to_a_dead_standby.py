"""An origin whose standby is dead stands by after a pause of 2 s, and viewers lose the pause and seconds more.

Control: a lone origin that is paused at the same moments.
"""

import signal
import sys

from _overload import Host, Rig, report, sandbox, side_by_side

results = side_by_side("lone", "survivor")
if isinstance(results, str):
    rig = Rig(sys.argv[1], loss=2)
    origin, standby = rig.start_pair(40000) if results == "survivor" else (rig.start_origin("a", Host(1), 40000), None)
    homes = rig.homes(5, 4000, 20000)
    rig.until(2)
    viewers = [rig.join(it) for it in homes]
    rig.until(10)
    if standby:
        rig.stop(standby)
    for at in 19.5, 33.2:
        rig.until(at)
        origin.send_signal(signal.SIGSTOP)
        rig.until(at + 2)
        origin.send_signal(signal.SIGCONT)
    rig.until(53)
    report(
        {
            "lost": 30 * (1 - rig.mean_share(viewers, 15, 45)),
            "still": max(rig.longest_still(it, 15, 45) for it in viewers),
            "gave way": sum("standing by" in it["message"] and "taken over" in it["message"] for it in rig.notes("a")),
            "is void": rig.lag > 0.5 or bool(rig.wrongs()) or rig.mean_share(viewers, 8, 15) < 0.99,
        }
    )

saw = {
    name: f"viewers lost {it['lost']:.1f} s of 30, and stood still for up to {it['still']:.1f} s"
    for name, it in results.items()
}
print("control, a lone origin:", saw["lone"])
if results["lone"]["lost"] > 0.3 or any(it["is void"] for it in results.values()):
    sandbox.failed("the control missed video, or the machine was too busy")
gave_way = results["survivor"]["gave way"]
sandbox.verdict(results["survivor"]["lost"] > 0.3, f"the survivor gave way {gave_way} times, and {saw['survivor']}")
