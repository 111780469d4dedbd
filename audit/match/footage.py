"""Video whose every picture can be recognised, by its bytes and on a screen, and its live feed."""

import socket
import subprocess
import time

from actors import FPS, PACKET, VIDEO_PID

BARCODE_BITS = 16
SLICES = (1, 5)
DATAGRAM = 7 * PACKET
SOUND_KBPS = 32


def film(seconds, kbps, height, swings=False):
    """Noise with a keyframe a second. Each picture's number is in binary along its bottom edge.

    If it `swings`, a third of each half minute has no noise and next to no bits. The rest has half as many again as `kbps`.
    """
    boxes = ["drawbox=y=ih-16:c=black:t=fill"] + [
        f"drawbox=x=iw*{bit}/{BARCODE_BITS}:y=ih-16:w=iw/{BARCODE_BITS}:h=16:c=white:t=fill:enable='mod(floor(n/{2**bit}),2)'"
        for bit in range(BARCODE_BITS)
    ]
    rate = (kbps * 3 // 2 if swings else kbps) - 2 * SOUND_KBPS
    when, control = (":enable='gte(mod(t,30),10)'", "-crf 20") if swings else ("", f"-b:v {rate}k")
    command = f"""ffmpeg -v error -f lavfi -i testsrc2=s=256x{height}:r={FPS},noise=alls=40:allf=t{when} -f lavfi -i sine
        -t {seconds} -vf {",".join(boxes)} -c:v libx264 -preset ultrafast -threads 2 -g {FPS} -pix_fmt yuv420p
        {control} -maxrate {rate}k -bufsize {rate // 2}k -c:a aac -b:a {SOUND_KBPS}k -pes_payload_size 0 -f mpegts -"""
    return Tape(subprocess.run(command.split(), check=True, stdout=subprocess.PIPE).stdout)


class Tape:
    """MPEG-TS cut into `frames`, and the one slice of each, which any container must carry unchanged."""

    def __init__(self, data):
        self.frames, payloads, start, end = [], [], 0, 0
        for at in range(0, len(data), PACKET):
            packet = data[at : at + PACKET]
            if int.from_bytes(packet[1:3], "big") & 0x1FFF != VIDEO_PID:
                continue
            if packet[1] & 0x40:
                if payloads:
                    self.frames.append(data[start:end])
                start = end
                payloads.append([])
            payloads[-1].append(packet[5 + packet[4] :] if packet[3] & 0x20 else packet[4:])
            end = at + PACKET
        self.frames.append(data[start:])
        self.slices = [b"".join(it).rpartition(b"\0\0\1")[2] for it in payloads]
        assert all(it[0] & 0x1F in SLICES for it in self.slices)


class Feed:
    """Sends each frame of each rendition to every origin by UDP, whether or not one is there."""

    def __init__(self, tapes, addresses):
        self.tapes, self.addresses, self.offered, self.stopped = tapes, addresses, [], set()

    @staticmethod
    def port(rendition):
        return 9000 + rendition

    def roll(self, began):
        udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        for number, frames in enumerate(zip(*(it.frames for it in self.tapes))):
            time.sleep(max(0, began + number / FPS - time.time()))
            self.offered.append(time.time())
            for rendition, frame in enumerate(frames):
                for at in range(0, 0 if rendition in self.stopped else len(frame), DATAGRAM):
                    for address in self.addresses:
                        udp.sendto(frame[at : at + DATAGRAM], (address, self.port(rendition)))
