"""One server with a cap of 40 Mbit/s carries two matches of about 0.3 Mbit/s. One has two viewers, and its rate is
overstated: by `--bitrate 3000Mbit` for 3000kbit, or by an encoder that says 150 Mbit/s in RTMP and sends a simple
picture. Sixteen viewers who upload nothing then come to the other match.

A match's bad input stops no other. The API may refuse such a rate. Control: both say what they should.
"""

import time

from _pair import BOX, Server, Viewer, clip, encode, failed, metrics, spawn, verdict

clip("clip.mp4", seconds=70)


def trial(nth, bitrate, encoders_rate):
    server = Server(f"server{nth}", nth, cap="40Mbit").start().ready()
    good = server.add("good")
    status, other = server.call("PUT", "streams/other", {"bitrate": bitrate})
    if status == 400 and nth > 1:
        BOX.stop_all()
        return 16
    encode("encoder", good, ["main"])
    source = "-re -f lavfi -i testsrc2=size=64x48:rate=25 -f lavfi -i sine -g 25 -c:v libx264 -preset ultrafast"
    spawn(
        "encoder",
        f"ffmpeg -v error {source} -b:v {encoders_rate} -qmin 25 -c:a aac -b:a 32k -f flv {other['publish']['main']}"
        .split(),
    )
    for name in ("good", "other"):
        server.await_state(name, "live")

    def watch(match, it):
        return Viewer(f"{nth}-{it}", match["link"], "--no-upload", "--listen", f"11.{100 + it}.{nth}.1:0")  # noqa: E731

    [watch(other, it) for it in (50, 51)]
    time.sleep(8)
    viewers = [watch(good, it) for it in range(16)]
    time.sleep(30)
    playing = sum(len(it.plays(time.time() - 5)) > 5 for it in viewers)
    sent = metrics(server.dashboard)["server_egress_bytes_per_second"] / 125e3
    print(f"bitrate {bitrate}, encoder {encoders_rate}: {playing} of 16 play, and the server sends {sent:.1f} Mbit/s")
    BOX.stop_all()
    return playing


if trial(1, ["3000kbit"], "300k") < 16:
    failed("the control did not let everyone in")
playing = [trial(2, ["3000Mbit"], "300k"), trial(3, [], "150M")]
verdict(min(playing) < 16, f"{playing[0]} and {playing[1]} of 16 viewers of the other match play")
