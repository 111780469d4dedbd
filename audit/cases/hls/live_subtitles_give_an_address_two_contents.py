"""Both origins have one feed, and each reads live subtitles from a pipe, the second 50 ms later. They are parted at
13 s, and the first is killed at 19 s. A player behind nginx shows the subtitles. No address of those may have two
contents, no number may name two, and both they and the picture must go on."""

import os
import re
import threading
import time
from urllib.parse import urljoin

from _hls import FPS, Feed, Player, Playlist, Site, clip, failed, get, path, spans, variants, verdict

SECONDS = 36
frames, site, pipes = clip(SECONDS), Site("site", "--hls --rewind 1h"), []
for machine in "AB":
    os.mkfifo(pipe := path(f"{machine}.vtt"))
    pipes.append(os.open(pipe, os.O_RDWR))
    site.start(machine, f"--subtitles fr={pipe}")
site.nginx()
feed = Feed(frames, site.inputs())


def speak() -> None:
    for second in range(SECONDS):
        for nth, pipe in enumerate(pipes):
            feed.until(second + 0.3 + 0.05 * nth)
            os.write(pipe, f"00:00.000 --> 00:00.900\ncue-{second}\n\n".encode())


threading.Thread(target=speak, daemon=True).start()
feed.until(7)
player = Player(f"{site.edge}/hls/master.m3u8", site.address(1))
master, _, master_url = variants(f"{site.edge}/hls/master.m3u8", site.address(2))
subtitles = urljoin(master_url, re.findall(r'URI="(s.*)"', master)[0])
names: dict[int, set[str]] = {}
contents: dict[str, set[bytes]] = {}
for tick in range(16, 2 * SECONDS):
    feed.until(tick / 2)
    if tick == 26:
        site.part()
    if tick == 38:
        site.kill("A")
    status, body, url = get(subtitles, site.address(2))
    for number, (address, *_) in Playlist(body if status == 200 else b"", url).segments.items():
        if "/00000000000000000000/" not in address and address not in names.setdefault(number, set()):
            names[number].add(address)
            contents.setdefault(address, set()).add(get(address, site.address(2))[1])
for address, seen in contents.items():
    status, body, _ = get(address.replace(site.edge, site.url["B"]))
    seen.update([body] if status == 200 else [])
    time.sleep(0.05)
cues = {int(it) for seen in contents.values() for body in seen for it in re.findall(rb"cue-(\d+)", body)}
print(f"pictures: {spans(player.frames)}; cues: {sorted(cues)}; the player saw {player.faults}")
if not cues or max(cues) < SECONDS - 8 or player.frames[-1] < (SECONDS - 8) * FPS:
    failed("the subtitles or the picture did not go on")
addresses, numbers = (sum(len(it) > 1 for it in seen.values()) for seen in (contents, names))
said = f"{addresses} addresses have two contents, and {numbers} numbers two names"
verdict(addresses or numbers or player.faults, said)
