"""While its origin answers 404, our nginx repeats its last yes without limit, to a ticket that has expired (P282).

A player with a ticket for 25 s asks for one segment every 5 s. The origin comes back without --hls, or in the control
it runs on. 50 s later the player should get nothing, but it should not be refused at once. Beside those, `serve` is
restarted at half-time, and a player whose ticket is good must never be refused.
"""

import time

from _hls import BINARY, Feed, Playlist, Site, clip, failed, get, insist, served, sh, together, variants, verdict

FRAMES = clip(90)


def statuses(site, master, fault):
    playlist = Playlist(*insist(variants(master, site.address(1))[1][0], site.address(1))[1:])
    url = playlist.segments[max(playlist.segments)][0]
    if get(url, site.address(1))[0] != 200:
        failed("the player was never let in")
    fault()
    seen = [time.sleep(5) or get(url, site.address(1))[0] for _ in range(10)]
    print(f"{site.name}: every 5 s the segment gave {seen}")
    return seen


def restart(site, without=""):
    site.kill("A")
    site.flags = site.flags.replace(without, "")
    site.start("A")


def expiring(name, is_restarted):
    site = Site(name, "--hls --require-tickets", pair=False)
    site.start("A")
    site.nginx()
    Feed(FRAMES, site.inputs()).until(8)
    ticket = sh(f"{BINARY} ticket --key {name}.key --data {site.data('A')} --valid 25s").strip().split("ticket=")[1]
    master = f"{site.edge}/hls/master.m3u8?ticket={ticket}"
    return statuses(site, master, lambda: is_restarted and restart(site, "--hls"))


def half_time():
    site, _ = served("half-time", "--hls", pair=False)
    encoder = site.publish(site.stream("add final --tickets"), seconds=12)
    master = f"{site.edge}/final/hls/master.m3u8?ticket={site.stream('ticket final')['ticket']}"
    return statuses(site, master, lambda: (encoder.kill(), restart(site)))


control, lost, waiting = together(lambda: expiring("kept", False), lambda: expiring("lost", True), half_time)
if control[-1] != 403:
    failed("the control's player was not refused")
verdict(lost[-1] == 200 or lost[3] != 200 or set(waiting) != {200}, "whether a yes lasts for as long as it should")
