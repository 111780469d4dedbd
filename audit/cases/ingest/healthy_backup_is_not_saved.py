"""A backup encoder runs beside a healthy one for 50 s. All of it should be saved, from its first picture.

With a --retain that has no room for both, the backup should go first, but for its start and end.
Nothing should pass for damage.
"""

import glob
import os

from _camera import FPS, Show, Verdict, begin, clip, exported, sandbox, together

box = begin()
match = clip(box, "match.flv", 50)
HEAVY = "-c:v libx264 -preset ultrafast -g 50 -b:v 1500k -nal-hrd cbr -bufsize 400k -c:a aac"
backup = clip(box, "backup.flv", 50, HEAVY)
RETAIN = 12_000_000


def run(name, *flags):
    show = Show(box, name, "rtmp", "--end-after", "1", "--max-feed-lag", "1", *flags)
    show.roll()
    show.encode("main", match)
    show.until(1)
    show.encode("backup", backup, show.target(is_backup=True))
    show.origin.wait(90)
    aired, spare = (Verdict(exported(show, *it)[0]) for it in (["all.ts"], ["spare.ts", "--off-air"]))
    size = sum(map(os.path.getsize, glob.glob(box.path(f"{name}/*/*.[rs]e[cg]"))))
    status = box.run("verify", name).returncode
    print(f"{name}: {size} bytes, verify exits with {status}\n  on air {aired}\n  in reserve {spare}")
    return set(aired.numbers), set(spare.numbers), size, status


whole, retained = together((run, "whole"), (run, "retained", "--retain", "12MB"))
everything = set(range(50 * FPS))
faults = {
    "some of the backup was not saved": everything - whole[1],
    "the match was deleted before the backup": everything - retained[0],
    "--retain was exceeded": retained[2] > RETAIN,
    "the backup's start or end was deleted": {0, 49 * FPS} - retained[1],
    "verify failed": whole[3] or retained[3],
}
found = [what for what, is_so in faults.items() if is_so]
sandbox.verdict(bool(found), f"faults: {found}")
