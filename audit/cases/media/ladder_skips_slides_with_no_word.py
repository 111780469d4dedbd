"""ffmpeg holds five pictures until more come. A ladder must still play a broadcast that has only slides, in any
codec, with its sound. The control is the same stream with no ladder.

    python3 ladder_skips_slides_with_no_word.py target/release/swarmcast
"""

from media_rig import X264, Show, ffmpeg, frames_on, picture, seal, slides, times, together, tone, verdict

seal()
H264 = f"{X264} -g 1 -bf 0"
TRACKS = ("a:0", 0x101), ("v:0", 0x100)
H265 = "-c:v libx265 -preset ultrafast -x265-params log-level=0:keyint=1:pools=2"


def trial(name, options, *flags):
    ffmpeg(f"{picture()} {tone()} -t 14 -c:a aac {options} -pes_payload_size 0 {name}.ts")

    def run():
        show, packets = Show(name, "udp", *flags), slides(f"{name}.ts", 50)
        show.send_udp(packets)
        output = show.stop(4).output
        sound, pictures = [(len(times(output, it)), frames_on(pid, packets)) for it, pid in TRACKS]
        print(f"{name}: (played, sent) are {sound} frames of sound, and {pictures} pictures")
        return sound[0] >= 0.9 * sound[1] and pictures[0] == pictures[1]

    return run


LADDER = "--ladder", "300kbit"
r = together(
    control=trial("control", H264),
    h264=trial("h264", H264, *LADDER),
    h265=trial("h265", H265, *LADDER),
    silent=trial("silent", f"{H264} -an", *LADDER),
)
verdict(r["control"], not all(r.values()))
