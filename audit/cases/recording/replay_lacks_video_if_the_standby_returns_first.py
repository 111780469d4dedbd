"""One encoder feeds a pair. Both origins stop for a second, as for a power cut, and the standby comes back first. All
that a newcomer then plays must be in the replay, and in the one file of `export --rendition 0`.
Control: the first origin comes back first. It also prints what an earlier viewer plays.
"""

from _store import BOX, PORTS, Clock, Film, export, failed, files_of, footage, frames_of, is_level, pair, re, replay
from _store import runs, verdict, verify, wait_for

SECONDS, FLAGS = 50, ("--rewind", "1h")
film, frames = Film(footage("film.ts", SECONDS, kbit=150)), frames_of("film.ts")
pairs = {tag: pair(tag, (FLAGS, FLAGS), (next(PORTS), next(PORTS))) for tag in ("control", "standby")}
pairs["standby"] = pairs["standby"][::-1]
clock = Clock()
for tag, both in pairs.items():
    [clock.feed(it, frames) for it in both], BOX.watch(tag + "-earlier", both[0].link)
clock.until(10.5), [it.kill() for both in pairs.values() for it in both], clock.until(11)
for tag, (first, _) in pairs.items():
    first.start(), BOX.watch(tag + "-newcomer", first.link)
clock.until(20), [second.start() for _, second in pairs.values()], clock.until(SECONDS + 4)

lacking = {}
for tag, both in pairs.items():
    wait_for(lambda both=both: is_level(*both), 10)
    replayed = max(len(replay(it.port, seconds=3)[1]) for it in both)
    logged = int(re.search(r"(\d+) generations \(", verify(both[0].name)[1])[1])
    export(tag + ".ts", both[0].name, "--rendition", "0")
    files = [film.pictures(it) for it in files_of(tag + ".ts")]
    earlier, newcomer = (film.pictures(f"{tag}-{it}.ts") for it in ("earlier", "newcomer"))
    print(f"{tag}: an earlier viewer played {runs(earlier)}, and a newcomer {runs(newcomer)}")
    print(f"  The export's files have {[runs(it) for it in files]}, and the replay {replayed} of {logged} generations")
    # The group that is still growing is not replayed.
    lacking[tag] = len(set(newcomer) - set(files[0]) - {-1}), max(0, logged - replayed - 12)
if any(lacking["control"]):
    failed("the control lacks video")
verdict(any(lacking["standby"]), f"the file and the replay lack (pictures, generations): {lacking['standby']}")
