"""ffmpeg sends 3 s over SRT to the address that the origin gives out, and its last frames are never recorded.
A relay counts what ffmpeg really sent. The control is that all but the last second is recorded.

    python3 srt_loses_its_last_frames.py target/release/swarmcast
"""
from media_rig import *

RUNS = 6
seal()
ffmpeg(f"{picture()} {tone()} -t 3 {X264} -c:a aac clip.mkv")
ffmpeg("-i clip.mkv -c copy clip.ts")
WHOLE = os.path.getsize(path("clip.ts")), len(times("clip.ts", "v:0")), len(times("clip.ts", "a:0"))


def relay(near, origin, payloads):
    encoder = None
    while True:
        datagram, sender = near.recvfrom(2000)
        if sender != origin:
            encoder = sender
            if datagram[0] < 0x80:
                payloads[datagram[:4]] = len(datagram) - 16
        near.sendto(datagram, encoder if sender == origin else origin)


def run(n):
    s, near, payloads = Show(f"run{n}", "srt", "--end-after", 0, watch=None), socket.socket(type=socket.SOCK_DGRAM), {}
    near.bind(("127.0.0.1", 0))
    threading.Thread(target=relay, args=(near, ("127.0.0.1", s.port + 1), payloads), daemon=True).start()
    options = re.search(r"Publish to srt://\S+\?(\S+)", s.log())[1].replace("KEY", KEY)
    ffmpeg(f"-re -i clip.mkv -c copy -f mpegts srt://127.0.0.1:{near.getsockname()[1]}?{options}")
    s.origin.wait(30)
    out = s.sent()
    got = sum(payloads.values()), len(times(out, "v:0")), len(times(out, "a:0"))
    print(f"{got[0]} of {WHOLE[0]} bytes left ffmpeg; {got[1]} of {WHOLE[1]} pictures and {got[2]} of {WHOLE[2]} frames of sound were recorded")
    return got


results = [run(n) for n in range(RUNS)]
verdict(all(it[1] > WHOLE[1] - 25 for it in results), any(it != WHOLE for it in results))
