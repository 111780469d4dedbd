"""A match is recorded with no --retain, and a copy of its folder lacks the first file of the saved input. `verify`
should exit with 1 for a missing file (P434). Control: the second file is missing."""

import os
import shutil

from _recording import (
    Clock,
    Film,
    Origin,
    export,
    failed,
    files,
    footage,
    frames_of,
    path,
    runs,
    small_disk,
    verdict,
    verify,
)

frames = frames_of(footage("in.ts", 20, kbit=4000))
film = Film("in.ts")
small_disk("match", 200)
origin = Origin("match")
Clock().feed(origin, frames).join(), origin.end()
statuses = []
for nth in (1, 0):
    shutil.copytree(path("match"), path(f"copy{nth}")), os.remove(files(f"copy{nth}", "input")[nth])
    statuses.append(verify(f"copy{nth}")[0])
    print(
        f"file {nth} is missing. verify: {verify(f'copy{nth}')}\n  export: {export(f'{nth}.ts', f'copy{nth}')},"
        f" pictures {runs(film.pictures(f'{nth}.ts'))}"
    )
if statuses[0] != 1:
    failed("the control passed")
verdict(statuses[1] == 0, f"verify exits with {statuses[1]} without the first file")
