"""With no fault, the standby copies its input at a fraction of its rate, beside a cap that it hardly uses. So the first
origin's folder lacks more of it with every minute, and the folders are never level.

`club` has 2 Mbit/s, a cap of 20 and twenty viewers. `far` has 8 Mbit/s, a cap of 400 and no viewers, and the origins
are a round trip of 300 ms apart. Control: the same, 20 ms apart. All lose 1% of packets."""

import sys

from _overload import Rig, report, sandbox, side_by_side

results = side_by_side("control", "club", "far")
if isinstance(results, str):
    is_far, is_club = results == "far", results == "club"
    rig = Rig(sys.argv[1], 2000 if is_club else 8000, loss=1, distances={1: 75, 2: 75} if is_far else {})
    origin, standby = rig.start_pair(20000 if is_club else 400000)
    homes = rig.homes(20, 500, 20000) if is_club else []
    rig.until(2)
    for it in homes:
        rig.join(it)
    lacking, level = [], 0
    for second in range(20, 71):
        rig.until(second)
        lacking.append(rig.video_in("b/input") - rig.video_in("a/copies"))
        if second % 5 == 0 and second >= 50:
            level += rig.metrics(origin.host).get("folders_level") == 1
    is_void = rig.lag > 1 or rig.roles(origin, standby)[0] is standby
    report({
        "at 20": lacking[0],
        "at 70": min(lacking[-5:]),
        "level": level,
        "sent": standby.host.sent() * 8e-6 / 70,
        "is void": is_void,
    })

for name, it in results.items():
    print(
        f"{name}: the origin lacks {it['at 20']:.0f} s of the standby's input at 20 s, and {it['at 70']:.0f} s at 70 s."
        f" The standby sent {it['sent']:.1f} Mbit/s, and folders_level was 1 in {it['level']} of 5 looks."
    )
if results["control"]["at 70"] > 4 or any(it["is void"] for it in results.values()):
    sandbox.failed("the control fell behind, the origins changed places, or the machine was too busy")
worst = max(it["at 70"] for it in results.values())
sandbox.verdict(worst > 8, f"after 70 s, {worst:.0f} s of the standby's input were on its disk alone")
