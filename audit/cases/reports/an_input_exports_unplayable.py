"""P70, P133, P428: each kind of input is exported in both containers, whole and as a clip, and plays to its end.

ffmpeg decodes every export, and Chromium plays each that is MP4. The control is the first input.
"""

import subprocess as sp

from _feeds import Origin, begin, clip, in_chromium, packets, sandbox, together

box = begin()
FRAGMENTS = "-movflags frag_keyframe+empty_moov+default_base_moof -frag_duration 100000"
H265 = "-c:v libx265 -x265-params log-level=none:open-gop=0:scenecut=0"
INPUTS = [
    ("rtmp", "plain.flv", "-c:a aac", (440,)),
    ("rtmp", "reordered.flv", "-c:a aac -bf 3", (440,)),
    ("rtmp", "silent.flv", "", ()),
    ("rtmp", "mp3.flv", "-c:a libmp3lame -ar 44100", (440,)),
    ("srt", "late.ts", "-c:a aac -bf 3", (440,)),
    ("srt", "languages.ts", "-c:a aac", (440, 880)),
    ("srt", "h265.ts", f"{H265} -c:a aac", (440,)),
    ("file", "file.mp4", "-c:a aac -bf 3", (440,)),
    ("file", "fragments.mp4", f"-c:a aac -bf 3 {FRAGMENTS}", (440,)),
    ("file", "carried.ts", "-c:a aac", (440,)),
]


def record(way, name, options, tones):
    source = clip(box, name, 8, options, tones)
    flags = ["--input", source] if way == "file" else []
    origin = Origin(box, name.replace(".", "-"), None if flags else way, *flags)
    if not flags:
        url = origin.rtmp if way == "rtmp" else origin.srt + "&linger=2"
        origin.encoder(source, url, "-output_ts_offset", "9000").wait(60)
    origin.master(is_ended=True)
    return origin, source


def faults(origin, source):
    found, for_chromium = [], {}
    for kind in "ts", "mp4":
        for span, seconds, flags in ("whole", 8, []), ("clip", 4, ["--from", "3", "--for", "2s"]):
            path, status, said = origin.export(f"{span}.{kind}", *flags)
            said = [it for it in said.splitlines() if "has stayed MPEG-TS" not in it]
            errors = sp.run(f"ffmpeg -v error -i {path} -map 0 -f null -".split(), capture_output=True).stderr
            lost_sound = packets(source, "a") * seconds // 8 - packets(path, "a")
            is_short = packets(path, "v") != 25 * seconds or lost_sound > (2 if span == "whole" else 20)
            if status or said or errors or is_short:
                found.append(f"{span}.{kind}: {status} {said} {errors[:200]} {packets(path, 'v')} {lost_sound}")
            if not status and open(path, "rb").read(8)[4:] == b"ftyp":
                for_chromium[f"Chromium={path}"] = seconds
    played = in_chromium(box, 30, *for_chromium) if for_chromium else []
    for it, seconds in zip(played, for_chromium.values(), strict=True):
        if it["errors"] or abs(it["time"] - seconds) > 0.5:
            found.append(f"Chromium, of {seconds} s: {it}")
    print(f"{origin.name}: {len(played)} played in Chromium; {found or 'no fault'}")
    return len(found)


control, *others = (faults(*it) for it in together(*(lambda it=it: record(*it) for it in INPUTS)))
if control:
    sandbox.failed("the control is not sound")
sandbox.verdict(sum(others), f"{sum(others)} exports are faulty")
