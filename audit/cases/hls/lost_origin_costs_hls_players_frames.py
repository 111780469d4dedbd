"""Either origin is killed, paused or cut off, and HLS players behind nginx lose frames or stand still (P281, P409).

The stream is paid for. Each player is scripted: it begins three segments from the end, as RFC 8216 says, and shows
25 frames a second from then on. In the control there is no fault.
"""

import re
import time

from _hls import BINARY, FPS, Feed, Player, Site, clip, failed, sh, spans, together, verdict

FRAMES = clip(40)
LONGEST_STILL = 0.5


def trial(machine: str, fault: str) -> bool:
    """Returns whether any player was disturbed."""
    site = Site(fault + machine, "--hls --require-tickets")
    site.start("A")
    site.start("B")
    site.nginx()
    link = sh(f"{BINARY} ticket --data {site.data('A')} --key {site.name}.key")
    ticket = re.findall(r"ticket=\S+", link)[0]
    feed, players = Feed(FRAMES, site.inputs()), []
    for nth in range(3):
        feed.until(8.3 + 0.7 * nth)
        players.append(Player(f"{site.edge}/hls/master.m3u8?{ticket}", site.address(1 + nth)))
    shown, stills, last, has_struck = [0.0] * 3, [0.0] * 3, time.time(), False
    while (now := time.time()) < feed.began + 36:
        if now > feed.began + 17 and not has_struck:
            has_struck = True
            site.strike(machine, fault)
        for nth, player in enumerate(players):
            wanted = shown[nth] + (now - last) * FPS
            shown[nth] = min(wanted, len(player.frames))
            stills[nth] += (wanted - shown[nth]) / FPS if player.frames else 0
        last = now
        time.sleep(0.02)
    is_disturbed = False
    for player, still in zip(players, stills, strict=True):
        frames = list(player.frames)
        print(f"{fault} {machine}: {spans(frames)}, still for {still:.2f} s, saw {player.faults + player.errors}")
        is_whole = bool(frames) and frames == list(range(frames[0], frames[-1] + 1)) and frames[-1] > 30 * FPS
        is_disturbed |= not is_whole or still > LONGEST_STILL or bool(player.faults or player.errors)
    return is_disturbed


TRIALS = [("A", "none")] + [(machine, fault) for fault in ("kill", "pause", "cut") for machine in "AB"]
control, *faults = together(*(lambda it=it: trial(*it) for it in TRIALS))
if control:
    failed("a player was disturbed with no fault")
verdict(any(faults), f"players were disturbed at {sum(faults)} of {len(faults)} faults")
