"""SMPTE 302M, the uncompressed sound of contribution feeds, stops --ladder, and the warning blames the processor.
ffmpeg probes that codec at length. The control has AAC.

    python3 smpte_302m_stops_a_ladder.py target/release/swarmcast
"""

from media_rig import X264, Show, ffmpeg, picture, seal, timed_packets, times, together, tone, verdict

seal()


def trial(name, codec):
    ffmpeg(f"{picture()} {tone()} -t 16 {X264} -c:a {codec} {name}.ts")

    def run():
        show = Show(name, "udp", "--ladder", "300kbit")
        show.send_udp(timed_packets(f"{name}.ts"))
        warnings = show.warnings()
        pictures, sounds = len(times(show.stop(8).output, "v:0")), len(times(show.output, "a:0"))
        print(f"{name}: {pictures} of 400 pictures and {sounds} of 750 frames of sound; warnings {warnings}")
        return pictures > 380 and sounds > 710 and "backlog_dropped" not in warnings

    return run


codecs = dict(control="aac", stereo="s302m -strict -2 -ac 2", eight="s302m -strict -2 -ac 8")
codecs["dvb"] = "eac3 -ac 6 -mpegts_flags system_b"
r = together(**{name: trial(name, codec) for name, codec in codecs.items()})
verdict(r["control"], not all(r.values()))
