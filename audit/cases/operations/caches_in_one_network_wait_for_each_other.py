"""Four caches in one network each merge their own requests, and nothing stalls.

If the origin takes them for one cache that has stopped merging, it refuses three of them objects that it has made.
"""

import collections
import itertools
import threading
import time

from cdn import Rules, StandIn, audience, broadcast
from rig import verdict


class Site(StandIn):
    """It gives each viewer's connection to one of its caches."""

    def __init__(self):
        super().__init__(Rules())
        self.caches = [Counted(Rules()) for _ in range(4)]
        self.turns, self.connection = itertools.cycle(self.caches), threading.local()

    def start(self, origin, ports):
        for cache in self.caches:
            cache.start(origin, ports)

    def answer(self, url, request):
        if not hasattr(self.connection, "cache"):
            self.connection.cache = next(self.turns)
        return self.connection.cache.answer(url, request)


class Counted(StandIn):
    statuses = collections.Counter()

    def fill(self, url, byte_range):
        reply = super().fill(url, byte_range)
        self.statuses[reply[0]] += 1
        return reply


viewers = audience(broadcast("site", Site(), cap="30Mbit"), 12)
Counted.statuses.clear()
began = time.time()
time.sleep(20)
wait = max(viewer.longest_wait(began) for viewer in viewers)
verdict(set(Counted.statuses) != {200}, f"the origin answered {dict(Counted.statuses)}; the longest wait was {wait} s")
