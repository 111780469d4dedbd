"""A film of 900 pictures as live HLS of several kinds, and origins that follow it through faults."""

import glob
import shutil
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

from _hls_input import Site, together
from _recording import Film, export, failed, ffmpeg, footage, path, runs, verify

film = Film(footage("film.ts", 36), footage("low.ts", 36, kbit=200))
CUT = "-c copy -f hls -hls_time 2 -hls_list_size 0 -hls_segment_filename {0}-%d.ts {0}.m3u8"
for stem, source in {"both": "film.ts", "high": "film.ts -an", "low": "low.ts -an", "sound": "film.ts -vn"}.items():
    ffmpeg(f"-i {source} -copyts {CUT.format(stem)}")
for nth, part in (divmod(it, 4) for it in range(72)):
    segment = Path(path(f"both-{nth}.ts")).read_bytes()
    start, stop = (188 * (len(segment) // 188 * it // 4) for it in (part, part + 1))
    Path(path(f"both-{nth}.{part}.ts")).write_bytes(segment[start:stop])
LADDER = """#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="sound.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=600000,AUDIO="a"\nhigh.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=300000,AUDIO="a"\nlow.m3u8\n"""
HEAD = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{}\n"


class Case(NamedTuple):
    """Both functions take a path and the second. Each of the `kills` has its second, and that of the restart."""

    playlist: Callable[[str, float], str]
    refuses: Callable[[str, float], object] = lambda *_: False
    kills: Sequence[tuple[float, float]] = ()


class Result(NamedTuple):
    pictures: list[int]
    sounds: list[int]
    export_names_a_hole: bool
    verify_names_a_hole: bool

    def lost(self) -> int:
        """The last picture has a case of its own."""
        return len(set(range(899)) - set(self.pictures))


def window(stem: str, seconds: float, length: int, shift: int = 0, floor: int = 0) -> str:
    end = min(18, int(seconds / 2) + 1)
    first = max(floor, end - length)
    return HEAD.format(first + shift) + "".join(f"#EXTINF:2,\n{stem}-{nth}.ts\n" for nth in range(first, end))


def short(_: str, seconds: float) -> str:
    return window("both", seconds, 5)


def long(_: str, seconds: float) -> str:
    return window("both", seconds, 20)


def ending(target: str, seconds: float) -> str:
    return long(target, seconds) + "#EXT-X-ENDLIST\n" * (seconds >= 34)


def ladder(target: str, seconds: float) -> str:
    return LADDER if target == "/live.m3u8" else window(target[1:-5], seconds, 20)


def low_latency(_: str, seconds: float, length: int = 20) -> str:
    count = max(1, min(72, int(2 * seconds) - 3))
    first = max(0, count // 4 - length)
    text = HEAD.format(first) + "#EXT-X-PART-INF:PART-TARGET=0.5\n"
    for nth, part in (divmod(it, 4) for it in range(4 * first, count)):
        if nth >= count // 4 - 1:
            text += f'#EXT-X-PART:DURATION=0.5,URI="both-{nth}.{part}.ts"\n'
        text += f"#EXTINF:2,\nboth-{nth}.ts\n" * (part == 3)
    return text


def moves(second: float, behind: int, bandwidth: int = 500000) -> Callable[[str, float], str]:
    """From that `second` on, the ladder is that of a second packager, whose segments are called `other`."""
    if not Path(path("other.m3u8")).exists():
        ffmpeg(f"-i film.ts -copyts -metadata service_name=other {CUT.format('other')}")

    def playlist(target: str, seconds: float) -> str:
        if target == "/live.m3u8":
            rate, stem = (600000, "both") if seconds < second else (bandwidth, "other")
            return f"#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH={rate}\n{stem}.m3u8\n"
        return window("other", seconds, 20, -behind, behind) if "other" in target else long(target, seconds)

    return playlist


def restarting(tag: str, at_segment: int, has_same_names: bool) -> Callable[[str, float], str]:
    """A packager that counts from 0 again. As ffmpeg does, it may name its segments by their numbers."""

    def playlist(_: str, seconds: float) -> str:
        end = min(18, int(seconds / 2) + 1)
        first, text = at_segment * (end > at_segment), HEAD.format(0)
        for nth in range(first, end):
            name = f"{tag}_{nth - first}.ts" if has_same_names else f"both-{nth}.ts"
            if has_same_names:
                draft = path(f"{name}~{threading.get_ident()}")
                shutil.copy(path(f"both-{nth}.ts"), draft)
                Path(draft).rename(path(name))
            text += f"#EXTINF:2,\n{name}\n"
        return text

    return playlist


def hang(seconds: float) -> bool:
    time.sleep(seconds)
    return True


def follow(tag: str, case: Case, *flags: str) -> Result:
    began = time.time()
    site = Site([], 2, lambda it: case.refuses(it, time.time() - began), case.playlist)
    for kill, restart in case.kills:
        origin = site.origin(tag, *flags)
        site.clock.until(kill), origin.kill(), origin.wait(), site.clock.until(restart)
    site.stop_at(42, site.origin(tag, *flags))
    site.clock.until(44)
    status, said = export(f"{tag}.mp4", tag)
    files = glob.glob(path(f"{tag}.mp4")) + sorted(glob.glob(path(f"{tag}-[0-9].mp4")))
    pictures, sounds = ([it for file in files for it in read(file)] for read in (film.pictures, film.sounds))
    print(f"{tag}: status {status}, pictures {runs(pictures)}, sound {runs(sounds)}: {said}")
    return Result(pictures, sounds, "input's segments" in said, "NOT recorded" in verify(tag)[1])


def follow_all(**cases: Case) -> dict[str, Result]:
    """The one named `control` must be whole, and is not returned."""
    got: dict[str, Result] = {}
    together(lambda tag, case: got.update({tag: follow(tag, case)}), *cases.items())
    if len(got) < len(cases):
        failed("a case did not finish")
    control = got.pop("control")
    if control.pictures[:899] != list(range(899)) or control.export_names_a_hole:
        failed("the control is not whole")
    return got
