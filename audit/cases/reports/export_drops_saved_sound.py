"""P70, P131, P432, P435: an export has what the saved input has, or says what it left out.

Each feed is 16 s by RTMP. Frames of sound are counted in `export --raw` and in the export.
"""

import re

from _feeds import PICTURE, SOUND, Origin, Publisher, begin, clip, packets, sandbox, tags_of, together

box = begin()
aac = tags_of(clip(box, "aac.flv", 16, "-c:a aac -bf 2"))
mp3 = tags_of(clip(box, "mp3.flv", 16, "-c:a libmp3lame -ar 44100"))


def moved(by):
    return [(kind, ms + by(kind, ms), body, ms) for kind, ms, body in aac]


FEEDS = {
    "control": aac,
    "two pictures have a stray timestamp": moved(
        lambda kind, ms: 36_000_000 * (kind == PICTURE and ms in (5000, 9000))
    ),
    "the picture jumps 2 s before the sound": moved(
        lambda kind, ms: 60_000 * (ms >= (8000 if kind == PICTURE else 10_000))
    ),
    "the sound's clock is 20 s from the picture's": moved(lambda kind, ms: 20_000 * (kind == PICTURE)),
    "MP3 begins 3 s after the picture": [it for it in mp3 if it[0] == PICTURE or it[0] == SOUND and it[1] > 3000],
}


def run(number, tags):
    origin = Origin(box, f"origin-{number}")
    Publisher(origin.inlet).play(tags)
    origin.master(is_ended=True)
    path, status, said = origin.export("match.ts")
    # The FLV is counted by hand, since ffprobe may not find a track that begins late.
    saved = sum(it[0] == SOUND for it in tags_of(origin.export("raw.flv", "--raw")[0]))
    return saved, packets(path, "a"), status, said


results = together(*(lambda it=it: run(*it) for it in enumerate(FEEDS.values())))
for name, (saved, exported, status, said) in zip(FEEDS, results, strict=False):
    print(f"{name}: {saved} frames of sound are saved, {exported} exported; status {status}, and it said {said!r}")


def is_told(status, said):
    return status != 0 or re.search("sound|audio|track|left out", said)


silent_losses = [exported < saved - 10 and not is_told(status, said) for saved, exported, status, said in results]
if results[0][1] < 740:
    sandbox.failed("the control lost sound")
sandbox.verdict(
    any(silent_losses), f"{sum(silent_losses)} of {len(FEEDS) - 1} exports lack saved sound, and say nothing"
)
