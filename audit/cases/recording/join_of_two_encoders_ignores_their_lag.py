"""U17. Each origin has an encoder, and the standby's is 3 s behind or ahead. The origin dies at 21 s. The joined export
should neither repeat nor lose more than the group in which that happens (P411). Control: the encoders are level."""

from _recording import BOX, FPS, Clock, Film, export, failed, footage, frames_of, pair, repeats, runs, verdict

one, other = frames_of(footage("one.ts", 32)), frames_of(footage("other.ts", 32, kbit=350))
film, LAGS = Film("one.ts", "other.ts"), {"control": 0, "behind": 3, "ahead": -3}
pairs, clock, wrong = {tag: pair(tag) for tag in LAGS}, Clock(), {}
for tag, (a, b) in pairs.items():
    clock.feed(a, [b""] * 75 + one), clock.feed(b, [b""] * (75 + FPS * LAGS[tag]) + other), clock.at(24.4, a.kill)
clock.until(39), BOX.stop_all()
for tag, (a, b) in pairs.items():
    status, notes = export(tag + ".ts", a.name, b.name)
    got = film.pictures(tag + ".ts")
    wrong[tag] = len(set(range(750)) - set(got)) + repeats(got)
    print(f"{tag}: status {status}, pictures {runs(got)}, and it said {notes!r}")
if wrong["control"] > 50:
    failed("the control is not whole")
verdict(max(wrong.values()) > 50, f"pictures that are missing or repeated: {wrong}")
