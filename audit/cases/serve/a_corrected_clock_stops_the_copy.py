"""The first server's clock is four hours fast in the first half, and is put right at half time, with a restart.
Both clocks
are then right, but the standby never copies the second half, and nothing warns. When the first server is lost, so is
that half of the replay (rewind.md: "the window outlasts either machine").

Control: the clock is right throughout. It needs faketime.
"""

import time

from _serve import BOX, clip, encode, failed, get, pair, pictures_in, sh, verdict

sh(f"ffmpeg -v error -ss 20 -i {clip('first.mp4', 40)} -c copy second.mp4")


def replayed(server):
    get(server.address, "/derby/rewind/lease?at=0&rendition=0")
    time.sleep(2)
    count = "ffprobe -v error -select_streams v -count_packets -show_entries stream=nb_read_packets -of csv=p=0"
    return int(sh(f"timeout 30 {count} http://{server.address}/derby/hls/master.m3u8 || echo 0").split()[0].strip(","))


def trial(tag, nth, offset):
    first, standby = pair(tag, nth, "--rewind", "3h", "--hls", start=False)
    first.wrap, first.env = ["faketime", "-m", "-f", offset], {"FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    first.start(), standby.start(), first.ready(), standby.ready()
    match = first.add("derby")
    encode(tag + "-encoder", match, seconds=10, file="first.mp4").wait(30)
    time.sleep(3)
    first.kill()
    time.sleep(1)
    first.wrap = []
    first.start().ready()
    encode(tag + "-encoder", match, sides=["main"], seconds=15, file="second.mp4").wait(30)
    warns = "rewind" in str(first.warnings() + standby.warnings())
    first.stream("end", "derby")
    time.sleep(15)
    before = replayed(first)
    first.kill()
    after = replayed(standby)
    copied = pictures_in(f"{standby.data}/streams/derby")
    print(
        f"{tag}: the first replays {before} pictures, and the standby {after}; it exports {copied}; a warning: {warns}"
    )
    BOX.stop_all()
    return after


if trial("control", 1, "+0") < 600:
    failed("the control's replay is short")
after = trial("fast", 3, "+4h")
verdict(after < 600, f"the standby has {after} of 625 pictures")
