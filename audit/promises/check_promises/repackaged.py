"""A match that comes by SRT, and so is carried as MP4.

Only its pictures are the input's own bytes. Its record therefore counts those alone, as if laid end to end, and is then
judged like any other. Its sound is not checked.
"""

import bisect
import itertools

from inputs import pictures
from stage import Stage

# Between two pictures come boxes, parameter sets, and up to half a second of sound.
MOST_BETWEEN = 8000


def locate(slices, stream):
    """(Where it begins, its frame) for each picture, up to the first that is altered. The last may be cut short."""
    found, at, frame = [], 0, 0
    while True:
        for candidate in range(frame, len(slices)):
            picture = slices[candidate]
            begins = stream.find(picture[:32], at, at + MOST_BETWEEN)
            if begins >= 0:
                if not picture.startswith(stream[begins : begins + len(picture)]):
                    return found
                found.append((begins, candidate))
                at, frame = begins + len(picture), candidate + 1
                break
        else:
            return found


class Match(Stage):
    """It shares a stage's network, clock and servers, and has its own video, encoders, viewers and record."""

    def __init__(self, stage, video, description):
        vars(self).update(vars(stage))
        self.name, self.link, self.publish = (description[it] for it in ("name", "link", "publish"))
        self.videos, self.slices = [video], list(pictures(video))
        self.starts = [0, *itertools.accumulate(map(len, self.slices))]
        self.lives, self.went, self.sinks, self.kept, self.output = [], [], [], [], {}

    def on_video(self, life, data, at):
        self.output.setdefault(life.name, []).append((at - self.began, data))

    def read_logs(self, syncs):
        log = sorted(super().read_logs(syncs), key=lambda it: it.number)
        for _, run in itertools.groupby(log, lambda it: it.number[:29]):
            self.place(list(run))
        for it in log:
            it.frame = min(bisect.bisect(self.starts, it.offset), len(self.went)) - 1
            it.went = self.went[it.frame]
            done = (at for path, end in it.copies for at, size in syncs.get(path, []) if size >= end)
            it.synced = min((at for at in done if at >= it.went - (not it.length)), default=1e9)
        return log

    def place(self, run):
        found = locate(self.slices, b"".join(it.content for it in run)) or [(-(1 << 30), 0)]
        ends = list(itertools.accumulate(len(it.content) for it in run))
        for it, start, end in zip(run, [0, *ends], ends, strict=False):
            near = found[max(0, bisect.bisect(found, (start,)) - 1) : bisect.bisect(found, (end,)) + 1]
            parts = [
                (self.starts[frame] + max(0, start - at), min(end, at + len(self.slices[frame])) - max(start, at))
                for at, frame in near
            ]
            it.length = sum(length for _, length in parts if length > 0)
            it.offset = next((offset for offset, length in parts if length > 0), parts[0][0])
            # Only a change of encoder may leave pictures out, and then a keyframe follows.
            is_whole = all(y == x + 1 or y % 50 == 0 for (_, x), (_, y) in itertools.pairwise(near))
            it.is_input = is_whole and end <= found[-1][0] + len(self.slices[found[-1][1]]) + MOST_BETWEEN

    def watch(self, home):
        home.args = ["--format", "mp4"]
        return super().watch(home, getattr(home, "link", None))

    def date_plays(self, life, log):
        """A viewer writes whole pictures, so a generation came out with the first picture that it has a part of."""
        reads = self.output.pop(life.name, [])
        data, ends = b"".join(it for _, it in reads), list(itertools.accumulate(len(it) for _, it in reads))
        came, end = {}, 0
        for begins, frame in locate(self.slices, data):
            end = min(len(data), begins + len(self.slices[frame]))
            came[frame] = reads[bisect.bisect_left(ends, end)][0]
        life.wrong = int(len(data) - end > MOST_BETWEEN)
        for event in (it for it in life.events if it["event"] in ("played", "late") and it["bytes"]):
            if not (entry := log.get(event["generation"])):
                life.wrong += 1
                continue
            frames = range(entry.frame, bisect.bisect_left(self.starts, entry.offset + entry.length))
            times = [came[it] for it in frames if it in came and entry.length]
            event["bytes"] = entry.length if times else 0
            life.runs += [[it, 0, entry.offset, entry.offset + entry.length] for it in times[:1]]

    def finish(self):
        record = super().finish()
        record.starts, log = [self.starts], {it.number: it for it in record.log}
        for life in record.lives:
            self.date_plays(life, log)
        # SRT's own delay is there from an encoder's first frame, so it is not counted (P139).
        lags = {}
        for it in (it for it in record.log if it.length and it.synced < 1e9):
            lags.setdefault(it.number[:29], []).append(it.synced - it.went)
        record.feed_lag = max(map(min, lags.values()), default=0)
        return record
