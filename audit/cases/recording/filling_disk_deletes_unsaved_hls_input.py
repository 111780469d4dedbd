"""An origin is killed amid a backlog of HLS, and later its disk fills. It trims a log that has the only copy of some
segments. Control: the backlog comes at once."""

import os
import re
import shutil
import time

from _hls_faults import HEAD, film, hang
from _hls_input import Site, export_log, together
from _recording import export, failed, megabytes, path, runs, small_disk, verdict

NULL_PACKET = b"\x47\x1f\xff\x10" + b"\xff" * 184
lost: dict[str, str] = {}
for nth in range(18):
    with open(path(f"both-{nth}.ts"), "ab") as segment:
        segment.write(NULL_PACKET * 32000)
for nth in range(18, 60):
    os.link(path("both-17.ts"), path(f"both-{nth}.ts"))


def playlist(_: str, seconds: float) -> str:
    """The film, and then its last segment over and over."""
    numbers = range(int(seconds / 2) + 1)[-5:]
    entries = ("#EXT-X-DISCONTINUITY\n" * (it > 17) + f"#EXTINF:2,\nboth-{it}.ts\n" for it in numbers)
    return HEAD.format(numbers[0]) + "".join(entries)


def recorded(tag: str, when: str) -> set[int]:
    export(f"{tag}-{when}-input.mp4", tag), export_log(f"{tag}-{when}-log.mp4", tag)
    saved, logged = (set(film.pictures(f"{tag}-{when}-{it}.mp4")) for it in ("input", "log"))
    print(tag, when, "input", runs(sorted(saved)), "log", runs(sorted(logged)), megabytes(tag, "log"))
    return saved | logged


def follow(tag: str, hangs: bool) -> None:
    def refuses(target: str) -> bool:
        return 7.5 < time.time() - began < 16.2 or bool(hangs and re.search("both-[4-7].ts", target) and hang(6))

    small_disk(tag, 1000)
    began = time.time()
    site = Site([], 2, refuses, playlist)
    origin = site.origin(tag)
    site.clock.until(31), origin.kill(), origin.wait()
    origin = site.origin(tag)
    site.clock.until(52)
    before = recorded(tag, "before")
    with open(path(f"{tag}/filler"), "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(path(tag)).free - 170 * 10**6)
    time.sleep(10), origin.terminate(), origin.wait()
    lost[tag] = runs(sorted(before - recorded(tag, "after")))


together(follow, ("control", False), ("backlog", True))
if len(lost) < 2 or lost["control"] != "none":
    failed(f"the control: {lost}")
verdict(lost["backlog"] != "none", f"recorded pictures whose only copy was deleted: {lost}")
