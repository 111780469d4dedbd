"""Both servers of a pair are replaced by empty ones, one after the other, and each only once `folders_level` is 1.
Either folder, and both together, must then export what was saved: in order, once, and with no picture missing.
`one`: the encoder feeds only the origin. `two`: it feeds both. Control: only the origin is replaced.
"""

from _store import BOX, FPS, PORTS, Clock, Film, export, failed, files_of, footage, frames_of, is_level, new_disk, pair
from _store import repeats, runs, time, verdict, verify, wait_for

SECONDS = 60
film, frames = Film(footage("film.ts", SECONDS, kbit=1500)), frames_of("film.ts")
pairs = {tag: pair(tag, udp=(next(PORTS), next(PORTS))) for tag in ("control-one", "control-two", "one", "two")}
clock, were_level = Clock(), []


def replace(origin, other):
    were_level.append(wait_for(lambda: is_level(origin, other), 8))
    origin.stop(), new_disk(origin), time.sleep(2), origin.start()


for tag, (a, b) in pairs.items():
    clock.feed(a, frames), tag.endswith("two") and clock.feed(b, frames)
    clock.at(20, lambda a=a, b=b: replace(a, b))
    tag.startswith("control") or clock.at(42, lambda a=a, b=b: replace(b, a))
clock.until(SECONDS + 8)
were_level += [wait_for(lambda it=it: is_level(*it), 30) for it in pairs.values()]
BOX.stop_all()
if not all(were_level):
    failed("a pair did not become level")

wrong = {}
for tag, (a, b) in pairs.items():
    # A lone feed is lost while its origin is away, up to the next keyframe.
    away = range(19 * FPS, 27 * FPS) if tag.endswith("one") else ()
    owed = {it for it in range(len(frames) - 5) if it not in away}
    for nth, folders in enumerate([(a.name,), (b.name,), (a.name, b.name), (b.name, a.name)]):
        status, said = export(name := f"{tag}_{nth}.ts", *folders)
        got = [film.pictures(it) for it in files_of(name)]
        known = [it for it in got[0] if it >= 0]
        lost, back = (
            len(owed - set(sum(got, []))),
            sum(later < earlier for earlier, later in zip(known, known[1:], strict=False)),
        )
        print(tag, *folders, f"exit {status}:", [runs(it) for it in got], said)
        if lost or back or repeats(known) or owed - set(known):
            wrong[f"{tag} {'+'.join(it[-1] for it in folders)}"] = f"{lost} pictures in no file, {back} jumps back"
    print(tag, "verify exits with", [verify(it.name)[0] for it in (a, b)])
if any(it.startswith("control") for it in wrong):
    failed(f"the control is wrong: {wrong}")
verdict(wrong, f"wrong exports: {wrong}")
