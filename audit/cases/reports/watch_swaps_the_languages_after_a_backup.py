"""After an encoder that had only the second language, `watch` gives each language on the other's PID (P485, P419).

The main encoder has English and French, its backup only French, and then the main one returns. From then on a player
or a recording has French on its English track. In the control the backup has both.
"""

import subprocess as sp

from _feeds import Origin, begin, clip, sandbox, together

box = begin()
LABELS = "-c:a aac -metadata:s:a:0 language=eng -metadata:s:a:1 language=fra"
both = clip(box, "both.ts", 8, LABELS, tones=(440, 880))
french = clip(box, "french.ts", 8, "-c:a aac -metadata:s:a:0 language=fra", tones=(880,))


def tones(file):
    """The pitch of the first track of sound near its start, and near its end."""
    argv = f"ffmpeg -v quiet -i {file} -map 0:a:0 -ac 1 -ar 8000 -f s16le -".split()
    samples = memoryview(sp.run(argv, capture_output=True).stdout).cast("h")
    parts = samples[8000:16000], samples[-16000:-8000]
    return [round(sum(a < 0 <= b for a, b in zip(it, it[1:], strict=False)), -1) for it in parts]


def run(name, backup):
    origin = Origin(box, name, "srt")
    viewer = box.watch(name + "-viewer", origin.link)
    for it in both, backup, both:
        origin.encoder(it).wait(30)
    viewer.wait(30)
    heard = tones(box.path(name + "-viewer.ts"))
    print(f"{name}: English is 440 Hz, and its track began at {heard[0]} and ended at {heard[1]}")
    return heard


control, trigger = together(lambda: run("alike", both), lambda: run("only-french", french))
if control != [440, 440] or trigger[0] != 440:
    sandbox.failed("the control is not sound")
sandbox.verdict(trigger != control, f"the English track ended at {trigger[1]} Hz")
