"""The sound has a playlist of its own, and a second packager takes both over, with other numbers and timestamps that
are 10 s behind. Its segments are MP4, where the first's were MPEG-TS. The export must have each picture and each frame
of sound once, and in order. Control: the second's are MPEG-TS too."""

from _hls_input import Site, exported, together
from _recording import Film, failed, ffmpeg, footage, runs, verdict

film, is_whole = Film(footage("film.ts", 24)), {}
LADDER = """#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="sound.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=600000,AUDIO="a"\nvideo.m3u8\n"""
for name, offset, kind in [("first", 20, "mpegts"), ("mpegts", 10, "mpegts"), ("fmp4", 10, "fmp4")]:
    for track, options in {"video": "-an", "sound": "-vn" + " -bsf:a aac_adtstoasc" * (kind == "fmp4")}.items():
        ffmpeg(
            f"-i film.ts {options} -copyts -c copy -output_ts_offset {offset} -f hls -hls_time 2 -hls_list_size 0"
            f" -hls_segment_type {kind} -hls_fmp4_init_filename {name}{track}.init"
            f" -hls_segment_filename {name}{track}%d.seg {name}{track}.m3u8"
        )


def follow(tag):
    def playlist(target, seconds):
        (name, number), track = (tag, 500) if seconds > 13 else ("first", 0), target[1:-5]
        text = f"#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{number}\n"
        text += f'#EXT-X-MAP:URI="{name}{track}.init"\n' * (name == "fmp4")
        text += "".join(f"#EXTINF:2,\n{name}{track}{nth}.seg\n" for nth in range(min(12, int(seconds / 2) + 1)))
        return LADDER if track == "live" else text

    site = Site([], 2, playlist=playlist)
    site.stop_at(30, site.origin(tag))
    files = exported(tag)
    pictures, sounds = ([it for file in files for it in read(file)] for read in (film.pictures, film.sounds))
    print(f"{tag}: pictures {runs(pictures)}, sound {runs(sounds)}")
    is_whole[tag] = pictures == list(range(600)) and sounds == list(range(max(1120, len(sounds))))


together(follow, ("mpegts",), ("fmp4",))
if not is_whole["mpegts"]:
    failed("the control is not whole")
verdict(not is_whole["fmp4"], "whether a change of container leaves a frame out of its place")
