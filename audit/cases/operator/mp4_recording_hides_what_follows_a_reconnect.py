"""`watch --output match.mp4`: when the encoder connects again, the file's timestamps go back to zero. Players give the
length of one part only, and converting the file drops the rest. `watch` says "0 skipped", and nothing else. P41, P442.

The control is `--output match.ts` beside it. A fix passes if the files add up to what was sent, or if `watch` says
anything about it.
"""

import glob
import os
import time

from _common import BOX, KEY, clip, encoder, failed, notes, origin, path, pictures, sh, verdict, wait_for

clip(seconds=30)
_, link, _ = origin(
    "origin", "--cap", "20Mbit", "--listen", "11.1.0.1:7350", "--input", "rtmp://127.0.0.1:1935", "--end-after", "5"
)
kinds = ["ts", "mp4"]
for kind in kinds:
    os.mkdir(path(kind))
viewers = [
    BOX.watch(kind, link, "--listen", f"11.{20 + n}.0.1:0", output=f"{kind}/match.{kind}")
    for n, kind in enumerate(kinds)
]
url = f"rtmp://127.0.0.1:1935/live/{KEY}"
encoder("encoder", url, "clip.mp4", "-t", "16").wait(30)
time.sleep(1)
encoder("encoder", url, "clip.mp4", before=["-ss", "16"]).wait(30)
wait_for(lambda: all(it.poll() is not None for it in viewers), 20)

seconds, converted = {}, {}
for kind in kinds:
    seconds[kind] = converted[kind] = 0
    for file in glob.glob(path(kind + "/*")):
        seconds[kind] += float(sh(f"ffprobe -v error -show_entries format=duration -of csv=p=0 {file}"))
        sh(f"ffmpeg -v quiet -y -i {file} -an -preset ultrafast converted.mkv")
        converted[kind] += len(pictures("converted.mkv")[0])
    print(
        f"match.{kind}: lasts {seconds[kind]:.1f} s of 30, {converted[kind]} pictures of 750 once converted; watch"
        f" said: {notes(kind)[1:]}"
    )
if seconds["ts"] < 26 or converted["ts"] < 650:
    failed("the control is not whole")
is_silent = len(notes("mp4")) == len(notes("ts"))
verdict(
    converted["mp4"] < 0.9 * converted["ts"] and is_silent,
    f"the MP4 lasts {seconds['mp4']:.0f} s and gives {converted['mp4']} pictures; the MPEG-TS {seconds['ts']:.0f} s and"
    f" {converted['ts']}",
)
