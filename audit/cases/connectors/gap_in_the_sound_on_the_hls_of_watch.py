"""The encoder's sound stops for 5 s while its picture goes on. GStreamer on the HLS of `watch` must show every picture.

In the control the sound is replaced by silence for those 5 s.
"""

from _players import Player
from _rig import AAC, FPS, H264, PORTS, Show, begin, clip, sandbox, together

box = begin()
silent = clip(box, "silent.ts", 42, f"-af \"volume=0:enable='between(t,15,20)'\" {H264} {AAC}")
mute = clip(box, "mute.ts", 42, f"-af \"aselect='not(between(t,15,20))'\" {H264} {AAC}")


def run(name, file):
    show, address = Show(box, name, "srt"), f"127.0.0.1:{next(PORTS)}"
    show.roll()
    show.encode("encoder", file, f"-max_interleave_delta 300000 {show.target()}")
    box.spawn(name + "-watch", [box.program, "watch", show.link, "--no-port-mapping", "--http", address])
    show.until(7)
    player = Player(box, name + "-player", "gst", f"http://{address}/stream.m3u8")
    show.until(41)
    return len(set(range(12 * FPS, 30 * FPS)) - set(player.stop().numbers)), f"{name}: {player}"


control, trigger = together((run, "silent", silent), (run, "mute", mute))
print(control[1], trigger[1], sep="\n")
if control[0] > FPS:
    sandbox.failed("the control lost pictures")
sandbox.verdict(trigger[0] > FPS, f"GStreamer lost {trigger[0]} pictures")
