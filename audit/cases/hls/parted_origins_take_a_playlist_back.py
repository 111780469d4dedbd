"""The origins are parted for 12 s, and meet again. HLS players behind nginx must lose no frame, and no playlist may
begin at a lower number than the last did (P281). `parted`: both lose each other at once. `deposed`: the origin first
hears that the standby has taken over. Control: no fault."""

import time
from pathlib import Path

from _hls import BOX, FPS, Feed, Player, Site, clip, failed, sh, spans, together, verdict

FRAMES = clip(40)


def trial(name: str) -> bool:
    """Returns whether the player was disturbed."""
    site = Site(name, "--hls --rewind 1h")
    site.start("A")
    site.start("B")
    site.nginx()
    for nth in range(2):
        BOX.watch(f"{name}{nth}", Path(site.data("A"), "link").read_text().strip())

    def deafen(machine: str, other: str) -> None:
        rule = f"type filter hook input priority 0; ip saddr {site.ip[other]} drop;"
        sh(f"{site.enter[machine]} nft 'table ip cut {{ chain in {{ {rule} }}; }}'")

    feed = Feed(FRAMES, site.inputs())
    feed.until(7)
    player = Player(f"{site.edge}/hls/master.m3u8", site.address(1))
    if name != "control":
        feed.until(12)
        deafen("B", "A")
        time.sleep(1 if name == "deposed" else 0)
        deafen("A", "B")
        feed.until(24)
        site.heal()
    feed.until(38)
    frames = list(player.frames)
    print(f"{name}: {spans(frames)}, saw {player.faults + player.errors}")
    is_whole = bool(frames) and frames == list(range(frames[0], frames[-1] + 1)) and frames[-1] > 30 * FPS
    return not is_whole or bool(player.faults or player.errors)


control, *faults = together(*(lambda it=it: trial(it) for it in ("control", "parted", "deposed")))
if control:
    failed("a player was disturbed with no fault")
verdict(any(faults), f"the player was disturbed at {sum(faults)} of {len(faults)} faults")
