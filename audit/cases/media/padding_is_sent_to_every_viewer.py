"""A feed of 2 Mbit/s is padded to a constant 4, and has teletext, so the origin carries it as MPEG-TS. Its null packets
are then sent to every viewer. From a pipe they must be, with a warning. The control has no teletext.

    python3 padding_is_sent_to_every_viewer.py target/release/swarmcast
"""

from feed_rig import with_map
from media_rig import X264, Show, decoded, ffmpeg, picture, seal, timed_packets, together, tone, verdict

seal()
RATE = "-b:v 1800k -maxrate 1800k -bufsize 1800k -muxrate 4000k"
ffmpeg(f"{picture('640x360')},noise=alls=12:allf=t {tone()} -t 10 {X264} {RATE} -c:a aac clip.ts")
TELETEXT = [(6, 0x120, b"\x56\5eng\x10\x88")]


def trial(name, source, more):
    def run():
        show = Show(name, source)
        send = show.send_udp if source == "udp" else show.send_pipe
        send(with_map(timed_packets("clip.ts"), lambda tracks: tracks + more))
        warnings, pictures = show.warnings(), len(decoded(show.stop(6).output))
        mbits = sum(it["bytes"] for it in show.events() if it["event"] == "played") * 8 / 10e6
        print(f"{name}: the swarm carried {mbits:.2f} Mbit/s for {pictures} pictures; warnings {warnings}")
        return mbits, pictures, "padded_input" in warnings

    return run


r = together(control=trial("control", "udp", []), teletext=trial("text", "udp", TELETEXT), pipe=trial("pipe", "-", []))
is_wasted = r["teletext"][0] > 1.25 * r["control"][0]
verdict(all(it[1] > 240 for it in r.values()), is_wasted or [it[2] for it in r.values()] != [False, False, True])
