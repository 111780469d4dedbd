"""A live writer runs ahead of real time for a while, though nothing has been frozen. The recording should have every picture.
The control comes in real time throughout.

    python3 burst_is_cut_from_the_recording.py target/release/swarmcast
"""
import signal
from media_rig import *

seal()
ffmpeg(f"{picture(rate=60)} {tone()} -t 52 {X264} -g 60 -c:a aac clip.ts")
source, packets = decoded("clip.ts"), timed_packets("clip.ts")


def recorded(title, name, feed, *options):
    def run():
        s = Show(name, "-", *options)
        feed(s)
        s.origin.stdin.close()
        count = (lambda file: len(decoded(file))) if "--ladder" in options else lambda file: intact(source, file)
        kept = min(intact(source, s.stop(3).export()), count(s.sent()))
        print(f"{title}: {kept} of {len(source)} pictures were recorded, and {count(s.output)} played")
        return kept
    return run


def arriving(arrival):
    return lambda s: s.send_pipe((arrival(at), packet) for at, packet in packets)


def paused_ffmpeg(s):
    writer = ffmpeg("-re -i clip.ts -c copy -muxrate 1M -f mpegts -", wait=False, stdout=s.origin.stdin)
    time.sleep(10), writer.send_signal(signal.SIGSTOP), time.sleep(6), writer.send_signal(signal.SIGCONT), writer.wait()


r = together(control=recorded("control: real time", "control", arriving(lambda at: at)),
             paused=recorded("ffmpeg -re at a constant rate, stopped for 6 s", "paused", paused_ffmpeg),
             queued=recorded("6 s behind from the start, and caught up after 10 s", "queued", arriving(lambda at: min(at, max(10 + (at - 10) / 4, at - 6)))),
             lagging=recorded("5 s behind for 38 s, and then caught up", "lagging", arriving(lambda at: at if at < 2 else max(at, min(at + 5, 45 + (at - 40) / 4)))),
             ladder=recorded("under a ladder, 6 s behind, and caught up at twice real time", "ladder", arriving(lambda at: min(at, max(5 + at / 2, at - 6))), "--ladder", "180p:400kbit"),
             file=recorded("a file piped in with no pacing, and one wait", "file", arriving(lambda at: at / 4 + 2 * (at > 24))))
verdict(r["control"] == len(source), min(r.values()) < len(source))
