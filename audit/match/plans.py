"""What goes wrong when. Times are in seconds."""

import signal

from actors import back_up

from .stage import FIRST, OFFICES, STANDBY, Match

SLOW_DOWNLINK_KBPS = 1_000


class Standby(Match):
    """One rendition, whose origins are lost in every way that we know."""

    length, churn_ends, renditions, visitors = 280, 220, [(2_000, 144)], 1

    def plan(self):
        super().plan()
        self.at(25, back_up, self.folder / f"data{FIRST}", self.folder / "backup")
        # The half seconds vary how far the loss is from a keyframe.
        self.at(40.5, self.lose_origin, "cut", 25, "its link went dead")
        self.at(50, self.watch, self.late_home, "newcomer")
        self.at(50, self.watch, self.offices[-1], "newcomer")
        self.at(80, self.part_the_origins, 15)
        self.at(110, self.kill_origin, FIRST, 3, "old")
        self.at(125.2, self.kill_origin, STANDBY, 8, "empty")
        self.at(150.8, self.kill_origin, FIRST, 8, "empty")
        self.at(175.5, self.lose_origin, "pause", 5, "paused")
        self.at(200, self.split_the_audience, 15)
        self.at(250.5, self.lose_much_at_once)

    def part_the_origins(self, length):
        self.note("partition", "the origins were parted")
        self.part(self.studios[:1], self.studios[1:], length)

    def split_the_audience(self, length):
        """Each origin is left with half of the homes, so both broadcast. Then one half must change sides."""
        self.note("split", "the audience was split")
        self.later(length, self.note, "split", "the audience was rejoined")
        active = self.active().host
        far = [*(it for it in self.studios if it is not active), *self.homes[::2], self.desks[0]]
        self.part(far, [it for it in self.hosts if it not in far], length)

    def lose_much_at_once(self):
        self.lose_origin("cut", 15, "lost with the edge and 30% of viewers")
        self.kill_edge(5)
        self.crash_many(0.3, 10)


class Ladder(Match):
    """Three renditions, lines that slow down, and an edge that fails in every way that we know."""

    length, churn_ends, renditions, visitors = 280, 220, [(2_000, 144), (1_000, 112), (500, 80)], 24

    def plan(self):
        super().plan()
        self.at(3, self.watch, self.late_home, "pinned", ["--quality", "lowest"])
        self.at(30, self.slow_down, 25)
        for number, office in enumerate(self.offices[OFFICES + 1 :]):
            self.at(75 + number / 10, self.watch, office, "crowd")
        self.at(105, self.dismiss_crowd)
        self.at(115, self.kill_edge, 8)
        self.at(145, self.pause_edge, 8)
        self.at(175, self.have_edge_lie, 8)
        self.at(205, self.stop_rendition, 0, 12)
        self.at(250.5, self.lose_much_at_once)

    def slow_down(self, length):
        slowed = [*self.homes[::4], self.desks[0]]
        self.note("downlink", "lines slowed", hosts=slowed)
        for host in slowed:
            host.shape_downlink(SLOW_DOWNLINK_KBPS)
            self.later(length, host.shape_downlink, None)
        self.later(length, self.note, "recovery", "lines recovered", 0, slowed)

    def pause_edge(self, length):
        self.note("edge", "paused", length, self.offices)
        self.edge.send_signal(signal.SIGSTOP)
        self.later(length, self.edge.send_signal, signal.SIGCONT)

    def have_edge_lie(self, length):
        self.note("edge", "lying", length, self.offices)
        self.edge.lie()
        self.later(length, self.edge.stop_lying)

    def stop_rendition(self, rendition, length):
        self.note("rendition", "the best rendition stopped")
        self.feed.stopped.add(rendition)
        self.later(length, self.feed.stopped.clear)

    def lose_much_at_once(self):
        self.lose_origin("cut", 15, "lost with the edge and 30% of viewers, as lines slowed")
        self.kill_edge(5)
        self.crash_many(0.3, 10)
        self.slow_down(25)
