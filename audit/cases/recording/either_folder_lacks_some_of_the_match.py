"""After a takeover and the backfill, either folder alone must export the whole match, each picture once, and so must
both. So must `--rendition 0`, as far as it was broadcast, and `verify` must pass. In each trial the origin fails at
12.5 s and is back at 18 s. `late`: the standby is started at 6 s. `moved`: only the origin is fed at first, and then
only the standby. `paused`: it is paused, and wakes. `emptied`: it is back with an empty disk. Control: no fault."""

import shutil
import signal
from pathlib import Path

from _recording import BOX, FPS, PORTS, Clock, Film, export, failed, files_of, footage, frames_of, pair, path, runs
from _recording import verdict, verify

SECONDS = 30
film, frames = Film(footage("film.ts", SECONDS)), frames_of("film.ts")
pairs = {tag: pair(tag, udp=(next(PORTS), next(PORTS))) for tag in ("control", "late", "moved", "paused", "emptied")}


def empty(origin):
    key = Path(path(f"{origin.name}/key")).read_bytes()
    shutil.rmtree(path(origin.name))
    Path(path(origin.name)).mkdir()
    Path(path(f"{origin.name}/key")).touch(0o600)
    Path(path(f"{origin.name}/key")).write_bytes(key)


pairs["late"][1].kill()
clock = Clock()
clock.at(6, pairs["late"][1].start)
for tag, (a, b) in pairs.items():
    is_moved = tag == "moved"
    clock.feed(a, frames, lost=range(13 * FPS, len(frames)) if is_moved else ())
    clock.feed(b, frames, lost=range(11 * FPS) if is_moved else ())
    if tag == "paused":
        clock.at(12.5, lambda a=a: a.signal(signal.SIGSTOP)), clock.at(18, lambda a=a: a.signal(signal.SIGCONT))
    elif tag != "control":
        clock.at(12.5, a.kill), clock.at(18, lambda a=a, tag=tag: (tag == "emptied" and empty(a), a.start()))
clock.until(SECONDS + 8), BOX.stop_all()

wrong = []
for tag, (a, b) in pairs.items():
    for flags in ((), ("--rendition", "0")):
        got = []
        for nth, folders in enumerate([(a.name,), (b.name,), (a.name, b.name), (b.name, a.name)]):
            status, said = export(name := f"{tag}{len(flags)}_{nth}.ts", *folders, *flags)
            got.append(film.pictures(name))
            print(tag, *folders, *flags, status, [runs(film.pictures(it)) for it in files_of(name)], said)
            wrong += [tag] * bool(status or len(files_of(name)) > 1)
        # The last picture never shows its end, and viewers may have skipped some at a takeover.
        shown = got[0] if flags else list(range(max(len(got[0]), len(frames) - 1)))
        wrong += [tag] * (any(it != shown for it in got) or shown != sorted(set(shown)) or len(shown) < 600)
    for status, said in (verify(a.name), verify(b.name)):
        print(tag, status, said)
        wrong += [tag] * bool(status)
if "control" in wrong:
    failed("the control is not whole")
verdict(wrong, f"an export or a check is wrong in {sorted(set(wrong))}")
