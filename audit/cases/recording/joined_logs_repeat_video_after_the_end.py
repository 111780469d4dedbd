"""Two origins play one file, so an export reads their logs. They cannot hear each other for 15 s, or the first one's
disk stands still for that long. The joined export should have no picture twice (P132). Control: the first is killed at
that moment."""

import subprocess as sp

from _recording import Clock, Film, export, failed, footage, freeze, pair, real_disk, repeats, runs, verdict

film = Film(footage("in.ts", 40))
real_disk("stalled-a", 64)
pairs, clock = {tag: pair(tag, [("--input", "in.ts")] * 2) for tag in ("control", "parted", "stalled")}, Clock()


def nft(rules):
    return sp.run(
        ["nft", "add table ip rig; add chain ip rig in { type filter hook input priority 0; }; " + rules], check=True
    )


port = pairs["parted"][0].port
clock.until(9), pairs["control"][0].kill(), freeze("stalled-a", True)
nft(f"add rule ip rig in th dport {port} drop; add rule ip rig in th sport {port} drop")
clock.until(24), nft("flush chain ip rig in"), freeze("stalled-a", False)
clock.until(43)
twice = {}
for tag, (a, b) in pairs.items():
    status, notes = export(tag + ".ts", a.name, b.name)
    got = film.pictures(tag + ".ts")
    twice[tag] = repeats(got)
    print(f"{tag}: status {status}, pictures {runs(got)}, and it said {notes!r}")
if twice["control"] > 50:
    failed("the control repeated more than a group")
verdict(max(twice.values()) > 50, f"pictures that come twice: {twice}")
