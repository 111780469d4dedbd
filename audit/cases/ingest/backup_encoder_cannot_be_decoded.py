"""A backup whose MPEG-TS has SPS and PPS only at its start goes on air without them (P207, P131, P419).

Nobody can decode it, live or from the recording. The backup is GStreamer with h264parse as it comes, by SRT.
The main encoder is killed at 11 s. In the control, the same backup is the only encoder.
"""

from _camera import AAC, H264, Show, begin, checksums, clip, exported, gstreamer, sandbox, together

box = begin()
main, spare = clip(box, "main.mp4", 40), clip(box, "spare.mp4", 40, f"{H264} -profile:v baseline {AAC}")
true = checksums(main, spare)


def run(name, has_main):
    show = Show(box, name, "srt")
    early = show.watch("early")
    show.roll()
    first = [show.encode("main", main)] if has_main else []
    sandbox.wait_for(lambda: not has_main or "An encoder connected" in box.said(name), 5)
    backup = gstreamer(show, "backup", spare, is_backup=True)
    show.until(11)
    box.stop(*first)
    show.until(17)
    late = show.watch("late")
    show.until(34)
    warnings = show.warnings()
    box.stop(backup, early.process, late.process)
    found = {"a viewer from the start": early.judge().pictures, "a newcomer": late.judge().pictures}
    for file, *flags in ("all.mp4",), ("all.ts",), ("raw.ts", "--raw"), ("sent.ts", "--rendition", "0"):
        found[" ".join(["export", *flags, file])] = exported(show, file, *flags)[0]
    whole = {
        who: len({it.number for it in all if it.checksum in true and 550 <= it.number < 750})
        for who, all in found.items()
    }
    return whole, f"{name}: whole pictures of the 200 from 22 to 30 s: {whole}; warnings {warnings}"


control, trigger = together((run, "alone", False), (run, "after-the-main", True))
print(control[1], trigger[1], sep="\n")
if min(control[0].values()) < 190:
    sandbox.failed("the control lost pictures")
sandbox.verdict(
    min(trigger[0].values()) < 150, f"as few as {min(trigger[0].values())} of the backup's 200 pictures can be decoded"
)
