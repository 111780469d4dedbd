"""A second packager of the same match takes over, with other numbers and its own timestamps, which are 10 s behind or
ahead. The export may repeat some of the match if it names a jump, and its main file must have every picture.
Control: they have the same timestamps."""

from _hls_input import Site, together
from _recording import Film, export, failed, ffmpeg, footage, repeats, runs, verdict

film, cuts, wrong = Film(footage("film.ts", 24)), {}, []
for tag, offset in {"first": 20, "control": 20, "behind": 10, "ahead": 30}.items():
    ffmpeg(f"-i film.ts -c copy -f hls -hls_time 2 -hls_list_size 0 -output_ts_offset {offset} {tag}.m3u8")
    cuts[tag] = [f"#EXTINF:2,\n{tag}{nth}.ts\n" for nth in range(12)]


def follow(tag):
    def playlist(_, seconds):
        name, number = (tag, 500) if seconds > 13 else ("first", 0)
        head = f"#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{number}\n"
        return head + "".join(cuts[name][: int(seconds / 2) + 1])

    site = Site([], 2, playlist=playlist)
    site.stop_at(28, site.origin(tag))
    said, got = export(f"{tag}.mp4", tag)[1], film.pictures(f"{tag}.mp4")
    print(f"{tag}: {runs(got)}; {said}")
    if set(range(600)) - set(got) or (repeats(got) and "jump" not in said):
        wrong.append(tag)


together(follow, ("control",), ("behind",), ("ahead",))
if "control" in wrong:
    failed("the control is not whole")
verdict(wrong, f"these lack pictures, or repeat some with no word: {wrong}")
