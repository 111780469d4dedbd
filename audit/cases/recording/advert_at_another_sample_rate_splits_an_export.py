"""An HLS input has one advertisement, whose sound has another sample rate. Its export as MP4 should be three files,
each with its own pictures and sound. Control: the same sample rate, which makes one."""

from _hls_input import Site, exported, segments, together
from _recording import failed, footage, pictures, sounds, verdict

match, rates = segments(footage("match.ts", 12), 2), {"control": 48000, "other": 44100}
adverts = {tag: segments(footage(f"ad{rate}.ts", 4, seed=2, more=f"-ar {rate}"), 2) for tag, rate in rates.items()}


def after_break(entries):
    return ["#EXT-X-DISCONTINUITY\n" + entries[0], *entries[1:]]


def follow(tag, advert):
    site = Site(match[:3] + after_break(advert) + after_break(match[3:]), 2)
    site.stop_at(20, site.origin(tag))


together(follow, *adverts.items())
got = {tag: [(len(pictures(it)), len(sounds(it))) for it in exported(tag)] for tag in rates}
if [count for count, _ in got["control"]] != [400]:
    failed(f"the control has {got['control']}")
is_whole = sum(count for _, count in got["other"]) == len(sounds("match.ts") + sounds("ad44100.ts"))
is_right = is_whole and [count for count, _ in got["other"]] == [150, 100, 150]
verdict(not is_right, f"the files' pictures and frames of sound are {got}, and the sound is whole: {is_whole}")
