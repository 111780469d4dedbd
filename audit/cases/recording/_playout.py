"""A playout server, which sends ready-made pictures as FLV in any order, under timestamps that go on."""

from collections.abc import Iterable
from pathlib import Path

from _recording import FPS, Film, footage, path

VIDEO, SOUND, TAG_BYTES = 9, 8, 15


def time_of(tag: bytes) -> int:
    return int.from_bytes(tag[4:7], "big")


class Playout:
    """Its film has a keyframe in each second."""

    def __init__(self, seconds: int) -> None:
        name = footage("film.flv", seconds, 120, more=f"-threads 1 -bf 0 -g {FPS} -b:a 32k")
        data, at, tags = Path(path(name)).read_bytes(), 13, []
        while at < len(data):
            tags.append(data[at : at + int.from_bytes(data[at + 1 : at + 4], "big") + TAG_BYTES])
            at += len(tags[-1])
        self.film, self.headers = Film(name), data[:13] + b"".join(it for it in tags if it[12] == 0)
        self.frames = [[it] for it in tags if it[0] == VIDEO and it[12] == 1]
        for tag in (it for it in tags if it[0] == SOUND and it[12] == 1):
            nth = (time_of(tag) - time_of(self.frames[0][0])) * FPS // 1000
            self.frames[min(max(nth, 0), len(self.frames) - 1)].append(tag)

    def play(self, numbers: Iterable[int], start_ms: int = 1000) -> list[bytes]:
        """The pictures with these `numbers`, each with its sound."""
        sent = []
        for place, tags in enumerate(self.frames[it] for it in numbers):
            shift = start_ms + place * 1000 // FPS - time_of(tags[0])
            sent.append(b"".join(it[:4] + (time_of(it) + shift).to_bytes(3, "big") + it[7:] for it in tags))
        return [self.headers + sent[0], *sent[1:]]
