"""A second packager of the same match takes over, with other numbers and its own timestamps. If it has the same
pictures, in any container and cut anywhere, the main file must have each once. With another encoder's, it may repeat
some of the match if it names a jump, and must have every picture. Control: they have the same timestamps."""

import glob

from _hls_input import Site, together
from _recording import Film, export, failed, ffmpeg, footage, path, repeats, runs, verdict

film, cuts, wrong = Film(footage("film.ts", 24), footage("low.ts", 24, kbit=200)), {}, []
# Each has its film, what it adds to the timestamps, and how long its segments are.
PACKAGERS = {
    "first": ("film", 20, 2),
    "control": ("film", 20, 2),
    "behind": ("film", 10, 2),
    "ahead": ("film", 30, 2),
    "near": ("film", 18.7, 2),
    "far": ("film", 4000, 2),
    "longer": ("film", 33, 4),
    "unlike": ("low", 10, 2),
    "unlike_ahead": ("low", 30, 2),
}
for tag, (source, offset, length) in PACKAGERS.items():
    ffmpeg(f"-i {source}.ts -c copy -f hls -hls_time {length} -hls_list_size 0 -output_ts_offset {offset} {tag}.m3u8")
    cuts[tag] = [f"#EXTINF:{length},\n{tag}{nth}.ts\n" for nth in range(24 // length)]


def follow(tag):
    source, _, length = PACKAGERS[tag]

    def playlist(_, seconds):
        name, number, each = (tag, 500, length) if seconds > 13 else ("first", 0, 2)
        head = f"#EXTM3U\n#EXT-X-TARGETDURATION:{each}\n#EXT-X-MEDIA-SEQUENCE:{number}\n"
        return head + "".join(cuts[name][: int((seconds + 2) / each)])

    site = Site([], 2, playlist=playlist)
    site.stop_at(30, site.origin(tag))
    said = export(f"{tag}.mp4", tag)[1]
    got = [it for name in [f"{tag}.mp4", *glob.glob(path(f"{tag}-2.mp4"))] for it in film.pictures(name)]
    print(f"{tag}: {runs(got)}; {said}")
    may_repeat = "jump" in said and (source, length) != ("film", 2)
    if set(range(600)) - set(got) or (repeats(got) and not may_repeat) or "NOT recorded" in said:
        wrong.append(tag)


together(follow, *((tag,) for tag in PACKAGERS if tag != "first"))
if "control" in wrong:
    failed("the control is not whole")
verdict(wrong, f"these lack pictures, or repeat some with no word: {wrong}")
