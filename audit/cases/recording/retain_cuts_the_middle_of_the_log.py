"""Known issue 7162. A pair has one feed, and a `--rewind` too long for `--retain` to spare. The standby takes over at
16 s, and is lost at 39 s, when the origin takes over again. The log is trimmed "oldest first", so what the origin keeps
of it must have no hole. Control: a `--retain` that is not reached. """

from _store import PORTS, Clock, Film, export, failed, files_of, footage, frames_of, pair, runs, verdict

film = Film(footage("film.ts", 50, kbit=1200))
frames, flags = frames_of("film.ts"), "--rewind 2m --end-after 3 --retain".split()
pairs = {it: pair(it, flags=[(*flags, it)] * 2, udp=(next(PORTS), next(PORTS))) for it in ("500MB", "10MB")}
clock = Clock()
for a, b in pairs.values():
    clock.feed(a, frames), clock.feed(b, frames)
    clock.at(16, a.kill), clock.at(21, a.start), clock.at(39, b.kill)
clock.until(58)
lacking = {}
for tag, (a, _) in pairs.items():
    export(f"{tag}.ts", a.name, "--rendition", "0")
    kept = [it for file in files_of(f"{tag}.ts") for it in film.pictures(file) if it >= 0]
    lacking[tag] = len(set(range(min(kept), max(kept))) - set(kept))
    print(f"with --retain {tag}, the origin's log has the pictures {runs(kept)}")
if lacking["500MB"] > 25:
    failed("the control's log has a hole")
verdict(lacking["10MB"] > 25, f"the log lacks {lacking['10MB']} pictures that are newer than its oldest")
