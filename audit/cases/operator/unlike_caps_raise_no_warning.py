"""`cap` and `bitrate` are edited on one origin of a pair, and neither origin warns (P74).

docs/broadcaster/operating.md, above a table that has those two: "Edit the standby's file too, or both warn of
`settings_differ`." The control is an edit of `when-full`.
"""

import time

from _common import failed, said, verdict
from _sellers import pair, start

first, standby = pair(1)
start(first.configure("shop", cap="2Mbit"), standby.configure("shop", cap="2Mbit"))


def warns(**settings):
    first.configure("shop", **settings)
    time.sleep(10)
    print(f"{settings}: {first.warnings()}, {standby.warnings()}", flush=True)
    if "settings_refused" in first.warnings():
        failed(f"the edit was refused: {said(first.name)[-500:]}")
    return all("settings_differ" in it.warnings() for it in (first, standby))


if not warns(cap="2Mbit", more='when-full = "soften"'):
    failed("the control raised no warning")
edits = {"cap": {"cap": "200Mbit"}, "bitrate": {"cap": "2Mbit", "more": 'bitrate = ["1Mbit"]'}}
silent = [name for name, settings in edits.items() if not warns(**settings)]
verdict(silent, f"these edits on one origin raised no warning: {silent}")
