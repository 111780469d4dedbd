"""A match of `serve` is ended at 20 s, and both servers are then started again. Any playlist of it that says that it
has ended must have the whole match (P413). `behind`: the standby was killed at 10 s, so its log lacks the rest.
Control: it saw the end."""

import time

from _hls import Playlist, clip, failed, get, served, together, variants, verdict

clip(24)


def trial(name: str) -> bool:
    """Returns whether a playlist ended early."""
    site, match = served(name)
    site.publish(match)
    time.sleep(10)
    address = variants(f"{site.url['A']}/derby/hls/master.m3u8", site.address(1))[1][0]
    if name == "behind":
        site.kill("B")
    time.sleep(10)
    site.stream("end derby")
    time.sleep(2)
    for it in "AB":
        site.kill(it)
    for it in "BA":
        site.start(it)
    lengths, end = set(), time.time() + 15
    while time.time() < end:
        status, body, url = get(address.replace(site.url["A"], site.url["B"]), site.address(1), timeout=2)
        if status == 200 and (playlist := Playlist(body, url)).is_ended:
            lengths.add(round(sum(it[1] for it in playlist.segments.values()), 1))
        time.sleep(0.1)
    print(f"{name}: playlists that had ended were {sorted(lengths)} s long")
    if not lengths:
        failed(f"{name} has no replay")
    return len(lengths) > 1 or min(lengths) < 18


control, behind = together(lambda: trial("control"), lambda: trial("behind"))
if control:
    failed("the control's replay ended early")
verdict(behind, "the length of a replay from a server that has yet to catch up")
