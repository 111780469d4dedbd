"""Every segment of an HLS input is saved, yet `export` says that a gap was NOT recorded, at the end of an
advertisement. `short`: its last segment has 0.3 s less of pictures than its playlist says. `moved`: another packager,
with other numbers, takes over there. Control: the advertisement alone."""

from _hls_input import Site, segments, together
from _recording import export, failed, footage, pictures, verdict

match, advert = segments(footage("film.ts", 12), 2), segments(footage("ad.ts", 4, seed=2), 2)
MARK, said = "#EXT-X-DISCONTINUITY\n", {}


def follow(tag, last_s, later_number):
    entries = [*match[:3], MARK + advert[0], advert[1].replace(":2,", f":{last_s},"), MARK + match[3], *match[4:6]]

    def playlist(_, seconds):
        head = f"#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{later_number * (seconds > 9)}\n"
        return head + "".join(entries[: int(seconds / 2) + 1])

    site = Site([], 2, playlist=playlist)
    site.stop_at(20, site.origin(tag))
    said[tag] = export(f"{tag}.mp4", tag)[1], len(pictures(f"{tag}.mp4"))
    print(tag, *said[tag])


together(follow, ("control", 2, 0), ("short", 2.3, 0), ("moved", 2, 500))
false = [tag for tag, (notes, _) in said.items() if "NOT recorded" in notes]
if "control" in false or any(count != 400 for _, count in said.values()):
    failed("an export is not whole, or the control has a gap")
verdict(false, f"a gap is named though nothing is missing: {false}")
