"""`watch --quality lowest` usually begins by playing the best rendition, and `--quality max:RATE` sometimes does. P57,
P484.

Half of them have no peers. The controls ask for `best`, and must get only that.
"""

import time

from _common import BOX, KEY, Viewer, clip, encoder, failed, origin, verdict

clip(seconds=50, size="640x360", kbit=900)
_, link, _ = origin(
    "origin",
    "--cap",
    "60Mbit",
    "--listen",
    "11.1.0.1:7350",
    "--input",
    "rtmp://127.0.0.1:1935",
    "--ladder",
    "360p:900kbit,144p:200kbit",
)
encoder("encoder", f"rtmp://127.0.0.1:1935/live/{KEY}")
time.sleep(7)
choices = ["max:300kbit", "lowest"] * 10 + ["best"] * 4
for n, choice in enumerate(choices):
    Viewer(
        f"v{n}",
        link,
        "--quality",
        choice,
        "--listen",
        f"11.{20 + n}.0.1:0",
        "--peers",
        "none" if n % 4 < 2 else "share",
    )
    time.sleep(0.7)
time.sleep(8)
wrong = dict.fromkeys(choices, 0)
for n, choice in enumerate(choices):
    played = [it["rendition"] for it in BOX.events(f"v{n}") if it["event"] == "played"] or failed(
        f"viewer {n} played nothing"
    )
    others = len(played) - played.count(0 if choice == "best" else 1)
    wrong[choice] += others > 0
    if others:
        print(f"--quality {choice}: {others} of {len(played)} generations were of the other rendition")
if wrong["best"]:
    failed("a control changed rendition")
verdict(any(wrong.values()), f"viewers that played what they had ruled out, of 10 each: {wrong}")
