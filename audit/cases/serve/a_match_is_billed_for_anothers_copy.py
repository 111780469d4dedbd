"""With --rewind and a standby, what the standby copies of one live match is put on another match's bill (P192).

The derby has one viewer, and the cup, at a higher bitrate, has none. The control is the derby by itself.
"""

import time

from _serve import BOX, Viewer, clip, encode, failed, pair, verdict

films = {"derby": clip("derby.mp4", 25, 250), "cup": clip("cup.mp4", 25, 2000)}


def trial(tag, nth, names):
    first, _ = pair(tag, nth, "--rewind", "3h")
    matches = {name: first.add(name) for name in names}
    Viewer(tag + "-viewer", matches["derby"]["link"])
    for encoder in [encode(name, matches[name], file=films[name]) for name in names]:
        encoder.wait(60)
    time.sleep(3)
    billed = {name: first.show(name)["summary"]["sent_bytes"] for name in names}
    print(tag, billed)
    BOX.stop_all()
    return billed["derby"]


alone = trial("control", 1, ["derby"])
if alone < 1e6:
    failed("the control sent nothing")
share = trial("beside", 3, ["derby", "cup"]) / alone
verdict(share > 1.2, f"beside the cup, the derby is billed {share:.0%} of its own bytes")
