"""One sector of the log cannot be read, and the origin is started again to serve the replay. That must lose only the
group of pictures which the sector is in. Control: the same sector reads back as zeros.
"""

from _bad_sector import SECTOR, BadSector
from _store import BOX, Clock, Origin, failed, files, footage, frames_of, replay, time, verdict

SECONDS = 20
frames = frames_of(footage("film.ts", SECONDS))
origins, clock = [Origin(it, "--rewind", "1h") for it in ("control", "match")], Clock()
[clock.feed(it, frames) for it in origins], clock.until(SECONDS + 1)
[it.give(None) for it in origins], time.sleep(3)

shares = {}
for origin in origins:
    whole = replay(origin.port, seconds=10)
    origin.stop()
    with open(file := files(origin.name, "log")[0], "r+b") as segment:
        # The sector has the start of a record, as one in a few does.
        offset = segment.read().index(b"SWL1", 200_000) // SECTOR * SECTOR
        if origin.name == "control":
            segment.seek(offset), segment.write(bytes(SECTOR))
    origin.name == "control" or BadSector(BOX, file, offset)
    origin.start(), time.sleep(3)
    left = replay(origin.port, seconds=10)
    print(f"{origin.name}: {whole[0]} s in {len(whole[1])} generations are now {left[0]} s in {len(left[1])}")
    shares[origin.name] = len(left[1]) / len(whole[1])
if shares["control"] < 0.75:
    failed("the control lost too much")
verdict(shares["match"] < 0.75, f"{shares['match']:.0%} of the replay is left")
