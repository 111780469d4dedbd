"""U17. Each origin has an encoder, and the standby's is 3 s behind or ahead. The origin dies at 21 s. The export must
lose no picture, repeat none within a file, and say that its files overlap (P411). Control: the encoders are level."""

from _recording import BOX, FPS, Clock, Film, export, failed, files_of, footage, frames_of, pair, repeats, runs, verdict

one, other = frames_of(footage("one.ts", 32)), frames_of(footage("other.ts", 32, kbit=350))
film, LAGS = Film("one.ts", "other.ts"), {"control": 0, "behind": 3, "ahead": -3}
pairs, clock, wrong = {tag: pair(tag) for tag in LAGS}, Clock(), {}
for tag, (a, b) in pairs.items():
    clock.feed(a, [b""] * 75 + one), clock.feed(b, [b""] * (75 + FPS * LAGS[tag]) + other), clock.at(24.4, a.kill)
clock.until(39), BOX.stop_all()
for tag, (a, b) in pairs.items():
    status, notes = export(tag + ".ts", a.name, b.name)
    files = [film.pictures(it) for it in files_of(tag + ".ts")]
    wrong[tag] = len(set(range(750)).difference(*files)) + sum(map(repeats, files)) + ("overlap" not in notes)
    print(f"{tag}: status {status}, pictures {[runs(it) for it in files]}, and it said {notes!r}")
if wrong["control"]:
    failed("the control is not whole")
verdict(any(wrong.values()), f"pictures that are missing or repeated: {wrong}")
