"""The same broadcast across the world, and longer, so that more can befall the origin."""

import signal

import network
from broadcast import REGULARS_KBPS, RESTARTS, Broadcast

ROUND_TRIPS_MS = [[30, 100, 240], [100, 30, 160], [240, 160, 30]]
# When the origin is struck, how, and for how long: under and over the greatest delay.
OUTAGES = [(169, "cut", 2), (181, "pause", 3), (194, "cut", 10), (214, "pause", 10)]
# Enough that the origin's neighbours are about 30% of the audience.
LATECOMERS_KBPS, LATECOMERS_COME = REGULARS_KBPS[:18], 160
# In this minute the origin's neighbours are the only ones to fail.
CULL_MINUTE, CULL_AT, CULLED_FOR = 229, 245, 10


class FarBroadcast(Broadcast):
    length, churn_ends = 307, 224
    restarts = [*RESTARTS[:-1], (291, 0, "stalling")]

    def __init__(self, program, folder, seed):
        super().__init__(program, folder, seed)
        self.late_homes = [network.Host(next(self.numbers), kbps) for kbps in LATECOMERS_KBPS]
        hosts = [self.studio, self.limited, *self.homes, *self.phones, *self.late_homes]
        self.recorders += network.add_distance(program, hosts, ROUND_TRIPS_MS, folder)
        self.studio.note_whom_it_feeds()

    def plan(self):
        super().plan()
        for number, home in enumerate(self.late_homes):
            self.at(LATECOMERS_COME + number / 10, self.watch, home, "latecomer")
        for second, fault, length in OUTAGES:
            self.at(second, lambda fault: self.origins[-1].leave(fault), fault)
            self.at(second + length, lambda fault: self.origins[-1].come_back(fault), fault)
        self.at(CULL_AT, self.kill_the_origins_neighbours)

    def kill_the_origins_neighbours(self):
        fed = self.studio.fed()
        for victim in [it for it in self.viewers if not it.stopped and it.host.address in fed]:
            victim.stop(signal.SIGKILL)
            self.at(CULL_AT + CULLED_FOR, self.watch, victim.host, "returned", victim.flags)
