"""Motion alternates with slides, through three rungs.
Each rung must have every picture, and nothing twice. The sound and the export must be whole.
The control is motion throughout. A viewer changes rung meanwhile, and must get no picture twice.
It changes by dates, so the rungs must date each keyframe alike.

    python3 ladder_mixes_motion_and_slides.py target/release/swarmcast
"""

from pathlib import Path

from feed_rig import numbered, probe
from media_rig import (
    X264,
    Show,
    ffmpeg,
    flv_tags,
    path,
    publish_rtmp,
    seal,
    timed_packets,
    times,
    together,
    tone,
    verdict,
)
from picture_rig import compare, number, thumbnails

seal()
LADDER = "180p:800kbit,144p:600kbit,108p:400kbit"
# Steps of 2 s, 0.6 s, 0.88 s and 0.92 s lie on each side of what counts as a still, and as a slide.
MIXED = ",select='lt(n,50)+eq(n,99)+between(n,149,175)+eq(n,190)+eq(n,212)+between(n,235,236)+eq(n,286)+gt(n,335)'"


def worst_skew_ms(data):
    """The most by which the rungs' signed dates for one keyframe differ, read from the log."""
    dates = [[], [], []]
    log = b"".join(it.read_bytes() for it in sorted(Path(data, "log").glob("*.seg")))
    while log:
        end = 20 + int.from_bytes(log[4:8], "little")
        record, log = log[20:end], log[end:]
        fields = record[2 + record[1] :] if record[0] & 0x10 else record[1:]
        if record[0] & 0x80:
            dates[fields[4] & 7].append(int.from_bytes(fields[17:23]) // 1_000)
    return max(max(it) - min(it) for it in zip(*dates, strict=False))


def keyframes_in(rung):
    both = zip(thumbnails(rung), probe(rung, "packet=flags"), strict=True)
    return [number(picture) for picture, packet in both if "K" in packet["flags"]]


def trial(name, clip, then, options):
    ffmpeg(f"{numbered(then=then)} {tone()} -t 16 -fps_mode passthrough {X264} -c:a aac {options} {clip}")

    def run():
        is_flv = clip.endswith("flv")
        show = Show(name, "rtmp" if is_flv else "udp", "--ladder", LADDER)
        publish_rtmp(show, flv_tags(clip)) if is_flv else show.send_udp(timed_packets(clip))
        show.stop(8)
        rungs = [show.export(f"{n}.ts", "--rendition", str(n)) for n in range(3)]
        faults = [compare(f"{name} {n}", [path(clip)], it) for n, it in enumerate(rungs)]
        whole = [it == ([], []) for it in faults]
        whole.append(compare(f"{name} export", [path(clip)], show.export()) == ([], []))
        played, sent = len(times(show.output, "a:0")), len(times(clip, "a:0"))
        whole.append(played > 0.95 * sent)
        whole.append(compare(f"{name} viewer", [path(clip)], show.output)[1] == [])
        keyframes = [keyframes_in(rung) for rung in rungs]
        skew_ms = worst_skew_ms(show.data)
        whole.append(skew_ms <= 100)
        print(f"{name}: keyframes' dates differ by up to {skew_ms} ms")
        print(f"{name}: keyframes agree: {keyframes == keyframes[:1] * 3}; {played} of {sent} frames of sound")
        return all(whole) and keyframes == keyframes[:1] * 3

    return run


TS = "-muxrate 1500k -pes_payload_size 0"
r = together(
    control=trial("control", "control.flv", "", "-bf 0"),
    rtmp=trial("rtmp", "mixed.flv", MIXED, "-bf 0"),
    udp=trial("udp", "mixed.ts", MIXED, f"-bf 0 {TS}"),
    rtmp_b=trial("rtmp_b", "b.flv", MIXED, "-bf 2"),
    udp_b=trial("udp_b", "b.ts", MIXED, f"-bf 2 {TS}"),
)
verdict(r["control"], not all(r.values()))
