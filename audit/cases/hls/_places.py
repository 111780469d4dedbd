"""An edge that HLS players have filled, with more trying to get in."""

import threading
import time

from _hls import Feed, Playlist, Site, get, variants


class Television(threading.Thread):
    """Joins as soon as it may, and then follows its playlist. `got` and `refused` are in seconds of the feed."""

    def __init__(self, site, feed, nth):
        super().__init__(daemon=True)
        self.site, self.feed, self.address, self.got, self.refused = site, feed, site.address(nth), [], []
        self.start()

    def run(self):
        while not (listed := variants(self.site.edge + "/hls/master.m3u8", self.address, 1)[1]):
            pass
        last = None
        while True:
            status, body, url = get(listed[0], self.address)
            if status == 200 and (segments := Playlist(body, url).segments) and max(segments) != last:
                status, body, _ = get(segments[last := max(segments)][0], self.address)
                self.got += [time.time() - self.feed.began] * (status == 200)
            if status != 200:
                self.refused.append((time.time() - self.feed.began, f"{status} {body[:4].decode(errors='replace')}"))
            time.sleep(1.5)


def full_edge(name, frames, flags="", pair=False):
    """Returns the site, its feed, the players that are in at 25 s, and those that are not."""
    site = Site(name, f"--hls --end-after 900 {flags}", pair=pair, budget="5Mbit")
    for it in "AB" if pair else "A":
        site.start(it)
    site.nginx()
    feed = Feed(frames, site.inputs())
    feed.until(12)
    players = [(time.sleep(0.3), Television(site, feed, it))[1] for it in range(1, 19)]
    feed.until(25)
    return site, feed, [it for it in players if it.got], [it for it in players if not it.got]


def losers(name, feed, early, late):
    """How many of those who were watching are now being told `full`."""
    since = time.time() - feed.began - 8
    playing = [sum(it.got[-1:] > [since] for it in group) for group in (early, late)]
    full = [times for it in early if (times := [at for at, why in it.refused if "full" in why])]
    print(
        f"{name}: {playing[0]} of {len(early)} earlier players play, and {playing[1]} of {len(late)} newcomers."
        f" Earlier ones were told `full` at {[f'{it[0]:.0f}-{it[-1]:.0f} s' for it in full]}"
    )
    return sum(it[-1] > since for it in full)
