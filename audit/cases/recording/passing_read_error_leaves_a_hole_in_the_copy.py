"""A standby comes up on an empty disk, and copies a match. One sector of the origin's saved input fails to be read
for the first seconds, and is sound from then on. The standby must come to have the whole match, also after both are
restarted, or else the two must not call their folders level. Control: the sector never fails.
"""

from _bad_sector import BadSector
from _store import BOX, Clock, Film, export, failed, files, files_of, footage, frames_of, is_level, new_disk, pair
from _store import PORTS, runs, time, verdict, wait_for

SECONDS = 14
film, frames = Film(footage("film.ts", SECONDS)), frames_of("film.ts")
flags = ("--ladder", "150kbit")
pairs, clock = {it: pair(it, (flags, flags), (next(PORTS), next(PORTS))) for it in ("control", "fault")}, Clock()
[clock.feed(a, frames) for a, _ in pairs.values()], clock.until(SECONDS + 3)

lacking = {}
for tag, (a, b) in pairs.items():
    b.kill(), new_disk(b), a.stop()
    sector = tag == "fault" and BadSector(BOX, files(a.name, "input")[0], 400_000)
    a.start(), b.start(), time.sleep(8)
    sector and sector.mend()
    a.stop(), b.stop(), a.start(), b.start()
    is_called_level = wait_for(lambda a=a, b=b: is_level(a, b), 20)
    held = []
    for origin in (a, b):
        status, words = export(origin.name + ".ts", origin.name)
        held.append({it for file in files_of(origin.name + ".ts") for it in film.pictures(file)} - {-1})
        print(f"{origin.name}: pictures {runs(sorted(held[-1]))}, level {is_called_level}, status {status}: {words}")
    if len(held[0]) < len(frames) - 5:
        failed("an origin lacks some of the match")
    lacking[tag] = len(held[0] - held[1]) if is_called_level else 0
    if tag == "control" and (lacking[tag] or not is_called_level):
        failed("the control's copy is not whole")
verdict(lacking["fault"], f"{lacking['fault']} pictures are missing from a folder that is called level")
