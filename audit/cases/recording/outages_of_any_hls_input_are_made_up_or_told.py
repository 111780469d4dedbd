"""Sites of several kinds are out of reach for a while. What they list afterwards must be exported, with its sound, and
what they no longer list must be named by `export` and `verify`. Controls: the same sites with no outage."""

import os
import re
import shutil
import time
from pathlib import Path

from _hls_input import Site, together
from _recording import PORTS, Film, export, ffmpeg, footage, path, runs, verdict, verify

film, wrong = Film(footage("film.ts", 36), footage("low.ts", 36, kbit=200)), []
CUT = "-c copy -f hls -hls_time 2 -hls_list_size 0 -hls_segment_filename {0}-%d.ts {0}.m3u8"
for stem, source in {"both": "film.ts", "high": "film.ts -an", "low": "low.ts -an", "sound": "film.ts -vn"}.items():
    ffmpeg(f"-i {source} -copyts {CUT.format(stem)}")
for nth, part in (divmod(it, 4) for it in range(72)):
    segment = Path(path(f"both-{nth}.ts")).read_bytes()
    first, last = (188 * (len(segment) // 188 * it // 4) for it in (part, part + 1))
    Path(path(f"both-{nth}.{part}.ts")).write_bytes(segment[first:last])
LADDER = """#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="sound.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=600000,AUDIO="a"\nhigh.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=300000,AUDIO="a"\nlow.m3u8\n"""


def window(stem, seconds, length):
    end = min(18, int(seconds / 2) + 1)
    text = f"#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{max(0, end - length)}\n"
    return text + "".join(f"#EXTINF:2,\n{stem}-{nth}.ts\n" for nth in range(max(0, end - length), end))


def short(_, seconds):
    return window("both", seconds, 4)


def ladder(target, seconds):
    return LADDER if target == "/live.m3u8" else window(target[1:-5], seconds, 20)


def low_latency(_, seconds):
    """Each segment has four parts, which are listed for the last two."""
    text = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-PART-INF:PART-TARGET=0.5\n"
    count = max(1, min(72, int(2 * seconds) - 3))
    for nth, part in (divmod(it, 4) for it in range(count)):
        if nth >= count // 4 - 1:
            text += f'#EXT-X-PART:DURATION=0.5,URI="both-{nth}.{part}.ts"\n'
        text += f"#EXTINF:2,\nboth-{nth}.ts\n" * (part == 3)
    return text


def judge(tag, *arguments, has_hole=False):
    status, said = export(f"{tag}.mp4", *arguments)
    pictures, sounds = film.pictures(f"{tag}.mp4"), film.sounds(f"{tag}.mp4")
    print(f"{tag}: status {status}, pictures {runs(pictures)}, sound {runs(sounds)}: {said}")
    shape = r"0-\d+ \d+-" if has_hole else "0-"
    if status or not re.fullmatch(shape + "899", runs(pictures)) or not re.fullmatch(shape + r"168\d", runs(sounds)):
        wrong.append(tag)
    if "s was not recorded" in said:
        wrong.append(f"{tag}: {said}")
    return said


def follow(tag, playlist, refused, end):
    began = time.time()
    site = Site([], 2, lambda it: refused in it and 9.5 < time.time() - began < end, playlist)
    site.stop_at(42, site.origin(tag))
    said, (status, verified) = judge(tag, tag, has_hole=tag == "gone"), verify(tag)
    if status or ["input's segments" in said, "NOT recorded" in verified] != [tag == "gone"] * 2:
        wrong.append(f"{tag}: {verified}")
    if playlist is ladder:
        judge(f"{tag}-low", tag, "--input", "1")


def die_in_turn(tag, playlist):
    """Each origin is down for longer than a short playlist reaches back."""
    site, ports = Site([], 2, playlist=playlist), (next(PORTS), next(PORTS))

    def start(nth):
        flag = ("--standby", "--standby-for")[nth]
        return site.origin(f"{tag}-{nth}", flag, f"127.0.0.1:{ports[1 - nth]}", port=ports[nth])

    origins = [start(0)]
    os.makedirs(path(f"{tag}-1")), shutil.copy2(path(f"{tag}-0/key"), path(f"{tag}-1/key"))
    origins.append(start(1))
    for nth, at in enumerate((5, 21)):
        site.clock.until(at), origins[nth].kill(), site.clock.until(at + 12)
        origins[nth] = start(nth)
    site.stop_at(42, origins[0]), site.stop_at(42, origins[1])
    judge(tag, f"{tag}-0", f"{tag}-1"), judge(f"{tag}-reversed", f"{tag}-1", f"{tag}-0")


cases = [(f"control-{it.__name__}", it, "", 0) for it in (short, ladder, low_latency)]
cases += [("media", short, ".ts", 14.5), ("whole-window", short, "", 16.5), ("gone", short, "", 22.5)]
cases += [("ladder", ladder, "", 20.5), ("sound", ladder, "sound", 30.5), ("parts", low_latency, "", 18)]
pairs = [(die_in_turn, f"pair-{it.__name__}", it) for it in (short, ladder, low_latency)]
together(lambda work, *case: work(*case), *[(follow, *it) for it in cases], *pairs)
verdict(wrong, f"these lack something, or do not say so: {wrong}")
