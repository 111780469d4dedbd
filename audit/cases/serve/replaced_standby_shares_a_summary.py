"""A match's summary, and its report, lose a part or count one twice when its servers change in mid-match (P192, P456).

- promoted: the first server dies, its standby is promoted, a new standby joins, and takes over in its turn.
- copied: the standby is rebuilt from a copy of the first server's folder, and takes over.

Control: the standby is rebuilt on an empty folder, and takes over.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from _serve import Server, Viewer, clip, encode, failed, pair, run, sh, verdict


def shares_billed(how, nth):
    first, standby = pair(how, nth)
    viewers = []

    def play(server, side):
        match = server.show("derby")
        viewers.extend([Viewer(f"{how}-{len(viewers) + it}", match["link"]) for it in range(2)])
        encode(how + "-encoder", match, sides=[side], file=FILMS[len(viewers) // 2 - 1]).wait(60)
        for viewer in viewers[-2:]:
            viewer.process.terminate()
        time.sleep(5)

    first.add("derby")
    if how == "promoted":
        first.kill()
        play(standby, "standby")
        standby.terminate()
        first, standby = standby, Server(how + "-new", nth)
        first.role, standby.role = ["--standby", standby.address], ["--standby-for", first.address]
    else:
        play(first, "main")
        first.terminate(), standby.terminate()
        sh(f"rm -r {standby.data}" + f" && cp -a {first.data} {standby.data}" * (how == "copied"))
    first.start(), standby.start(), first.ready(), standby.ready()
    time.sleep(2)
    play(first, "main")
    play(standby, "standby")
    time.sleep(16)
    played = sum(it["bytes"] for viewer in viewers for it in viewer.events() if it["event"] == "played")
    shown = standby.show("derby")["summary"]["played_bytes"]
    report = run("report", first.data, standby.data, "--json")
    reported = json.loads(report.stdout or failed(report.stderr))["played_bytes"]
    shares = [round(it / played, 2) for it in (shown, reported)]
    print(f"{how}: of what was played, the summary and the report have {shares}")
    return shares


# No server would broadcast the same film again.
FILMS = [clip(f"{kbit}.mp4", 20, kbit) for kbit in (200, 250, 300)]
control, *others = ThreadPoolExecutor().map(shares_billed, ["control", "promoted", "copied"], [1, 3, 5])
if any(abs(it - 1) > 0.25 for it in control):
    failed("the control's bill is wrong")
shares = [round(it / control[0], 2) for each in others for it in each]
verdict(any(abs(it - 1) > 0.15 for it in shares), f"the summaries and reports have {shares} of the control's")
