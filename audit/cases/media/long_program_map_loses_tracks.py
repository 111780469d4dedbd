"""Eight languages with long descriptors make a program map span packets, and those beyond the first packet are lost.
So is everything, if the picture is listed last. The control's map fits in one packet.

    python3 long_program_map_loses_tracks.py target/release/swarmcast
"""

from feed_rig import with_map
from media_rig import X264, Show, ffmpeg, picture, seal, timed_packets, times, together, tone, verdict

seal()
ffmpeg(f"{picture()} {tone()} -t 8 -map 0 {'-map 1 ' * 8} {X264} -c:a aac -b:a 32k clip.ts")


def described(tracks, length):
    """With a private descriptor on each."""
    return [(kind, number, descriptors + bytes([0x80, length]) + bytes(length)) for kind, number, descriptors in tracks]


def trial(name, edit, *options):
    def run():
        show = Show(name, "udp", *options)
        show.send_udp(with_map(timed_packets("clip.ts"), edit))
        show.stop(8)
        whole = sum(len(times(show.output, f"a:{n}")) > 350 for n in range(8))
        print(f"{name}: {whole} of 8 languages")
        return whole == 8

    return run


r = together(
    control=trial("control", lambda tracks: tracks),
    long=trial("long", lambda tracks: described(tracks, 16)),
    picture_last=trial("picture_last", lambda tracks: described(tracks[1:] + tracks[:1], 90)),
    ladder=trial("ladder", lambda tracks: described(tracks[1:] + tracks[:1], 90), "--ladder", "300kbit"),
)
verdict(r["control"], not all(r.values()))
