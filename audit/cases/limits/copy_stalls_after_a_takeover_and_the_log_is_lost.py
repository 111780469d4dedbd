"""On machines that stall now and then, an origin that takes over copies next to nothing for over 10 s. If its machine
is then lost, so is what it broadcast in that time, though the cap has room for the copy many times over.

Each origin is stopped for a quarter of the time, for under a second at once. The leader is lost when the other's log is
6 s behind, or else after two minutes. Control: no stalls, one takeover, and the new leader is lost 7 s later.
"""

import glob
import signal
import sys

from _overload import Rig, number, report, sandbox, side_by_side

results = side_by_side("calm", "stalls 1", "stalls 2")
if isinstance(results, str):
    rig = Rig(sys.argv[1])
    pair = rig.start_pair(60000, "--rewind", "1h")
    homes = rig.homes(3, 4000, 20000)
    rig.until(2)
    viewers = [rig.join(it) for it in homes]
    rig.until(10)
    if results == "calm":
        pair[0].send_signal(signal.SIGSTOP), rig.until(10.9), pair[0].send_signal(signal.SIGCONT), rig.until(18)
    else:
        stalls = [rig.starve([it], 0.25, (400, 950), 120, f"{results} {it.name}") for it in pair]

        def logged(it):
            return rig.video_in(f"{it.name}/log", f"{it.name}/backfill")

        while rig.now() < 130 and logged((roles := rig.roles(*pair))[0]) - logged(roles[1]) < 6:
            rig.until(rig.now() + 0.5)
        rig.is_starving = False
    leader, other = rig.roles(*pair)
    rig.cut(leader.host), rig.stop(leader)
    lost_at = rig.now()
    rig.until(lost_at + 15)
    rig.run("export", other.name, "--rendition", "0", "--output", "kept.ts")
    kept = set()
    for name in glob.glob(rig.path("kept*.ts")):
        data = open(name, "rb").read()
        kept.update(number(data[at : at + 188]) for at in range(0, len(data) - 187, 188))
    played = {n for it in viewers for _, first, end in it.runs for n in range(first, min(end, rig.packet_at(lost_at)))}
    report({
        "lost": len(played - kept) * 188 / (rig.kbit * 125),
        "at": lost_at,
        "is void": rig.lag > 1 or not kept or not played or bool(rig.wrongs()),
    })

for name, it in results.items():
    print(
        f"{name}: the leader was lost at {it['at']:.0f} s, and the other's log lacks {it['lost']:.1f} s that viewers"
        " had played"
    )
if results["calm"]["lost"] > 1.5 or any(it["is void"] for it in results.values()):
    sandbox.failed("the control lost video, or the machine was too busy")
worst = max(it["lost"] for it in results.values())
sandbox.verdict(worst > 2.5, f"{worst:.1f} s of the broadcast were lost with one machine")
