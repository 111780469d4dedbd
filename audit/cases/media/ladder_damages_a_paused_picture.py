"""MPEG-TS pauses in the middle of a picture while its sound goes on, or its link stalls before a run of sound there.
With --ladder, that must not pass for a still, or fillers cut the picture short. The control pauses between pictures.

    python3 ladder_damages_a_paused_picture.py target/release/swarmcast
"""

from feed_rig import numbered
from media_rig import X264, Show, ffmpeg, frames_on, path, pid, seal, timed_packets, together, tone, verdict
from picture_rig import compare

seal()
for clip, omits in ("open", 1), ("sized", 0):
    ffmpeg(f"{numbered()} {tone()} -t 7 {X264} -c:a aac -pes_payload_size 0 -omit_video_pes_length {omits} {clip}.ts")


def trial(name, clip, packets_in, stalls=False):
    timed = timed_packets(clip)
    cut = [nth for nth, it in enumerate(timed) if frames_on(0x100, [it])][75] + packets_in
    until = timed[cut][0] + 1.2
    sound = [(until if stalls else at, p) for at, p in timed[cut:] if at < until and pid(p) == 0x101]
    rest = [(max(at, until + 0.05), p) for at, p in timed[cut:] if at >= until or pid(p) != 0x101]

    def run():
        show = Show(name, "udp", "--ladder", "600kbit")
        show.send_udp(timed[:cut] + sound + rest)
        return compare(name, [path(clip)], show.stop(8).sent()) == ([], [])

    return run


r = together(
    control=trial("control", "open.ts", 0),
    pause=trial("pause", "open.ts", 12),
    sized=trial("sized", "sized.ts", 12),
    stall=trial("stall", "open.ts", 12, stalls=True),
)
verdict(r["control"], not all(r.values()))
