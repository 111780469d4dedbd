"""A backup encoder is in reserve throughout. With no hole in the recording, an export must be one file, and `--off-air`
must give all of the backup. If the encoder on air drops a second of pictures, the backup's must be in a short file
beside it (recording.md, "Encoders that are not on air").
"""

import glob

from _camera import AAC, FPS, H264, Show, Verdict, begin, clip, pictures, sandbox, together

box = begin()
SKIPS = ",select='not(between(t\\,20.5\\,21.5))'"
feeds = {"whole": clip(box, "whole.flv", 46), "skips": clip(box, "skips.flv", 46, f"{H264} {AAC} -vsync 0", then=SKIPS)}
backup = clip(box, "backup.flv", 46, f"{H264.replace('veryfast', 'ultrafast')} {AAC}")


def run(name):
    show = Show(box, name, "rtmp")
    show.encode("main", feeds[name])
    sandbox.wait_for(lambda: "An encoder connected" in box.said(name), 15)
    show.roll(), show.until(1), show.encode("backup", backup, show.target(is_backup=True))
    show.until(42), show.origin.terminate(), show.origin.wait(20)
    file, said = show.export("match.ts")
    own = set(Verdict(pictures(file)).numbers)
    beside = [it for each in glob.glob(file[:-3] + "?*.ts") for it in Verdict(pictures(each)).numbers]
    reserve = set(Verdict(pictures(show.export("reserve.ts", "--off-air")[0])).numbers)
    print(f"{name}: {len(own)} pictures, {len(beside)} beside them, and {len(reserve)} with --off-air\n{said}")
    wanted = set(range(39 * FPS))
    if (wanted <= own) != (name == "whole"):
        sandbox.failed("the recording is not as it was sent")
    is_whole = wanted <= own.union(beside) and wanted <= reserve and not box.run("verify", name).returncode
    return not is_whole or "--off-air" not in said or len(beside) > (0 if name == "whole" else 28 * FPS)


wrong = together(*[(run, it) for it in feeds])
sandbox.verdict(any(wrong), f"whether the export lacks video, or has needless files: {wrong}")
