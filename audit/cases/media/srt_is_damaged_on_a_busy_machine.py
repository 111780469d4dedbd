"""An SRT encoder is kept from the processor for 3 s at a time, or the origin is, on a link that loses a few packets.
libsrt throws away what is a second old, so the video is damaged. The control is the same link with no pause.

    python3 srt_is_damaged_on_a_busy_machine.py target/release/swarmcast
"""

import signal
import socket
import time

from feed_rig import background
from media_rig import KEY, X264, Show, decoded, ffmpeg, intact, picture, seal, together, tone, verdict

seal()
ffmpeg(f"{picture('640x360')},noise=alls=12:allf=t {tone()} -t 20 {X264} -preset ultrafast -b:v 2M -c:a aac clip.ts")
SOURCE = decoded("clip.ts")[:475]


def relay(near, origin):
    """Loses every tenth packet of data, the first time that it is sent."""
    while True:
        datagram, sender = near.recvfrom(2000)
        if sender != origin:
            encoder = sender
        if datagram[0] >= 0x80 or datagram[4] & 4 or int.from_bytes(datagram[:4], "big") % 10:
            near.sendto(datagram, encoder if sender == origin else origin)


def trial(name):
    def run():
        show, near = Show(name, "srt", watch=None), socket.socket(type=socket.SOCK_DGRAM)
        near.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        near.bind(("127.0.0.1", 0))
        background(relay, near, ("127.0.0.1", show.port + 1))
        url = f"srt://127.0.0.1:{near.getsockname()[1]}?passphrase={KEY}&linger=2"
        encoder = ffmpeg(f"-re -i clip.ts -c copy -f mpegts {url}", wait=False)
        for process in dict(control=[], encoder=[encoder], origin=[show.origin])[name] * 3:
            time.sleep(2)
            process.send_signal(signal.SIGSTOP)
            time.sleep(3)
            process.send_signal(signal.SIGCONT)
        encoder.wait(60)
        whole = intact(SOURCE, show.stop(2).export())
        print(f"{name}: {whole} of {len(SOURCE)} pictures are intact")
        return whole == len(SOURCE)

    return run


r = together(**{name: trial(name) for name in ("control", "encoder", "origin")})
verdict(r["control"], not all(r.values()))
