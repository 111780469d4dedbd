"""A phone's upright video is stored on its side, with a rotation. It must be shown upright, or be refused for that.

Control: the same file under --ladder.
"""

import re
import subprocess as sp
import time

from _feeds import PORTS, Origin, begin, clip, sandbox, together

box = begin()
source = box.path("phone.mp4")
with open(clip(box, "flat.mp4", 8, size="320x180"), "rb") as file:
    data = bytearray(file.read())
at = data.rindex(b"tkhd", 0, data.rindex(b"vide")) + 44
data[at : at + 20] = b"".join(it.to_bytes(4, "big", signed=True) for it in (0, 65536, 0, -65536, 0))
with open(source, "wb") as file:
    file.write(data)


def is_upright(path):
    argv = ["ffmpeg", "-v", "quiet", "-i", path, *"-frames:v 1 -c:v pgm -f image2pipe -".split()]
    width, height = sp.run(argv, capture_output=True).stdout.split()[1:3]
    return int(height) > int(width)


def is_refused():
    flags = f"--data refused --listen 127.0.0.1:{next(PORTS)} --cap 50Mbit --input {source}"
    done = box.run("origin", *flags.split(), text=True)
    print(f"with no ladder: exit {done.returncode}: {done.stderr.strip()[-300:]}")
    return done.returncode != 0 and re.search("rotated.*--ladder", done.stderr)


def run(name, *flags):
    origin = Origin(box, name, None, "--input", source, *flags)
    box.watch(name + "-viewer", origin.link)
    url, _ = origin.master(is_ended=True)
    time.sleep(1)
    places = {"app": box.path(name + "-viewer.ts"), "HLS": url, "export": origin.export("all.mp4")[0]}
    sideways = [place for place, path in places.items() if not is_upright(path)]
    print(f"{name}: sideways in {sideways}")
    return not sideways


if not is_upright(source):
    sandbox.failed("the source has no rotation")
control, trigger = together(lambda: run("ladder", "--ladder", "180p:300kbit"), lambda: is_refused() or run("plain"))
if not control:
    sandbox.failed("the control is sideways")
sandbox.verdict(not trigger, "whether a rotation is dropped with no word")
