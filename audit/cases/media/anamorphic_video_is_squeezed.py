"""Chromium shows 720x576 at 5:4, though its pixels are 64:45 and make it 16:9, as in standard-definition television.
The control is the same video with MP3 sound, which the origin carries as MPEG-TS. NTSC's narrow pixels are tried too.

    python3 anamorphic_video_is_squeezed.py target/release/swarmcast
"""

from browser_rig import HOST, add_interface
from feed_rig import SWEEP, Tab, numbered
from media_rig import X264, Show, ffmpeg, seal, together, verdict

seal()
add_interface()
for name, source in dict(pal=numbered(720, 576, ",setsar=64/45"), ntsc=numbered(720, 480, ",setsar=8/9")).items():
    ffmpeg(f"{source} {SWEEP} -t 8 {X264} -preset ultrafast -c:a pcm_s16le {name}.mkv")


def trial(name, base, right, codec, *options):
    ffmpeg(f"-stream_loop 7 -i {base}.mkv -c:v copy -c:a {codec} {name}.ts")

    def run():
        show = Show(name, "srt", *options, host=HOST, watch=None)
        ffmpeg(f"-re -i {name}.ts -c copy -f mpegts {show.url}", wait=False)
        *_, width, height = Tab(show).close(after_frames=50)[-1]
        print(f"{name}: Chromium shows {width:.0f}x{height:.0f}")
        return abs(width / height - right) < 0.02

    return run


r = together(
    control=trial("control", "pal", 16 / 9, "libmp3lame"),
    wide=trial("wide", "pal", 16 / 9, "aac"),
    narrow=trial("narrow", "ntsc", 4 / 3, "aac"),
    ladder=trial("ladder", "pal", 16 / 9, "aac", "--ladder", "360p:500kbit"),
)
verdict(r["control"], not all(r.values()))
