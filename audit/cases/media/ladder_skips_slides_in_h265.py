"""The origin cannot push H.265 through a ladder's ffmpeg, so slides that are 2 s apart come out too old to play.
The control is the same in H.264, and that the origin warns of those that are skipped and of no others.

    python3 ladder_skips_slides_in_h265.py target/release/swarmcast
"""

from media_rig import X264, Show, ffmpeg, frames_on, picture, seal, slides, times, together, tone, verdict

seal()


def trial(name, codec):
    ffmpeg(f"{picture()} {tone()} -t 26 {codec} -c:a aac -pes_payload_size 0 {name}.ts")

    def run():
        show, packets = Show(name, "udp", "--ladder", "300kbit"), slides(f"{name}.ts", 50)
        show.send_udp(packets)
        warnings, played, sent = show.warnings(), len(times(show.stop(8).output, "a:0")), frames_on(0x101, packets)
        print(f"{name}: {played} of {sent} frames of sound were played; warnings {warnings}")
        return played > 0.9 * sent, "slides_held" in warnings

    return run


H265 = "-c:v libx265 -preset ultrafast -x265-params log-level=0:keyint=1:pools=2"
r = together(control=trial("control", f"{X264} -g 1 -bf 0"), h265=trial("h265", H265))
verdict(r["control"] == (True, False) and any(r["h265"]), not r["h265"][0])
