"""ffmpeg holds five pictures until more come, so a ladder would put out slides too late to be played.
It must refuse them, in any codec, and say why. The control is the same stream with no ladder, which must be played.

    python3 ladder_skips_slides_with_no_word.py target/release/swarmcast
"""

from media_rig import X264, Show, ffmpeg, frames_on, picture, seal, slides, times, together, tone, verdict

seal()
H264 = f"{X264} -g 1 -bf 0"
H265 = "-c:v libx265 -preset ultrafast -x265-params log-level=0:keyint=1:pools=2"


def trial(name, options, *flags):
    ffmpeg(f"{picture()} {tone()} -t 14 -c:a aac {options} -pes_payload_size 0 {name}.ts")

    def run():
        show, packets = Show(name, "udp", *flags), slides(f"{name}.ts", 50)
        show.send_udp(packets)
        played, sent = len(times(show.stop(4).output, "a:0")), frames_on(0x101, packets)
        refusals = [it for it in show.log().splitlines() if "Dropped the encoder" in it and "slides" in it]
        print(f"{name}: {played} of {sent} frames of sound were played; {refusals[:1]}")
        return bool(refusals) if flags else played > 0.9 * sent and not refusals

    return run


LADDER = "--ladder", "300kbit"
r = together(
    control=trial("control", H264),
    h264=trial("h264", H264, *LADDER),
    h265=trial("h265", H265, *LADDER),
    silent=trial("silent", f"{H264} -an", *LADDER),
)
verdict(r["control"], not all(r.values()))
