"""What only its container says of a picture must reach apps, HLS and the export, or the origin must name it.

Each input is the control's own H.264 or H.265, copied into a container that says more.
"""

import json
import re
import subprocess as sp
import time

from _feeds import PORTS, begin, clip, get, sandbox, together

box = begin()
H264 = clip(box, "h264.mp4", 4, "-c:a aac -metadata:s:a language=fra")
H265 = clip(box, "h265.mp4", 4, "-c:a aac -c:v libx265 -b:v 200k -x265-params log-level=0:pools=1:open-gop=0")
WIDE = "-aspect 64:27"
HLG = "-color_primaries bt2020 -color_trc arib-std-b67 -colorspace bt2020nc -color_range pc"
FRAGMENTS = "-movflags frag_keyframe+empty_moov+default_base_moof+write_colr -frag_duration 200000"
FLIPS = {"left-to-right": (-65536, 0, 0, 0, 65536), "upside-down": (65536, 0, 0, 0, -65536)}


def copy(name, source, options, matrix=None):
    sp.run(["ffmpeg", "-v", "error", "-i", source, "-c", "copy", *options.split(), box.path(name)], check=True)
    if matrix:
        with open(box.path(name), "r+b") as file:
            data = file.read()
            file.seek(data.rindex(b"tkhd", 0, data.rindex(b"vide")) + 44)
            file.write(b"".join(it.to_bytes(4, "big", signed=True) for it in matrix))
    return name


def look(path):
    fields = "width,height,sample_aspect_ratio,color_range,color_space,color_transfer,color_primaries"
    argv = ["ffprobe", "-v", "quiet", "-show_entries", f"stream={fields}:stream_tags=language", "-of", "json", path]
    picture, sound = json.loads(sp.run(argv, capture_output=True).stdout).get("streams", [{}, {}])
    language = "" if path.startswith("http") else sound.get("tags", {}).get("language", "und")
    return {**{it: picture.get(it) for it in fields.split(",")}, "language": language}


def run(name, cause=None):
    """Whether it is shown as it should be everywhere, or else is refused for that `cause`."""
    port = next(PORTS)
    flags = f"--data {name}.data --listen 127.0.0.1:{port} --cap 50Mbit --hls --rewind 1h --input {name}"
    origin = box.spawn(name, [box.program, "origin", *flags.split()])
    sandbox.wait_for(lambda: "Watch with" in box.said(name) or origin.poll() is not None, 30)
    if origin.poll() is not None:
        print(f"{name}: {box.said(name).strip()}")
        return bool(cause and re.search(cause, box.said(name)))
    box.watch(name + "-app", box.read(name + ".data/link").strip())
    sandbox.wait_for(lambda: time.sleep(0.2) or "plays the replay" in box.said(name), 60)
    box.run("export", name + ".data", "--output", box.path(name + "-export.mp4"))
    hls = get(f"http://127.0.0.1:{port}/hls/master.m3u8")[1]
    places = [box.path(name + "-app.ts"), hls, box.path(name + "-export.mp4")]
    true = look(box.path(name))
    wrong = [(it, seen) for it in places if (seen := look(it)) not in (true, {**true, "language": ""})]
    print(f"{name}: {true}; wrong: {wrong}")
    return not wrong and not cause


inputs = [
    (copy("control.mp4", H264, ""),),
    (copy("wide.mkv", H264, WIDE),),
    (copy("hlg.mp4", H264, f"{WIDE} {HLG}"),),
    (copy("fragments.mp4", H264, f"{WIDE} {HLG} {FRAGMENTS}"),),
    (copy("h265.mkv", H265, f"{WIDE} {HLG}"),),
    *[(copy(name + ".mov", H264, "", matrix), "flipped") for name, matrix in FLIPS.items()],
]
control, *others = together(*[lambda it=it: run(*it) for it in inputs])
if not control:
    sandbox.failed("the control is not shown as it should be")
sandbox.verdict(not all(others), "whether what a container says is lost with no word")
