"""A match's summary, and its report, lose a part or count one twice when its servers change in mid-match (P192, P456).

- promoted: the first server dies, its standby is promoted, a new standby joins, and takes over in its turn.
- copied: the standby is rebuilt from a copy of the first server's folder, and takes over.

Control: the standby is rebuilt on an empty folder, and takes over.
"""

import json
import time

from _serve import BOX, Server, Viewer, encode, failed, pair, run, sh, verdict


def shares_billed(how, nth):
    first, standby = pair(how, nth)
    viewers = []

    def play(server, side):
        match = server.show("derby")
        viewers.extend([Viewer(f"{how}-{len(viewers) + it}", match["link"]) for it in range(2)])
        encode("encoder", match, sides=[side], seconds=12).wait(40)
        for viewer in viewers[-2:]:
            viewer.process.terminate()
        time.sleep(5)
        return server.show("derby")["summary"]["played_bytes"]

    first.add("derby")
    if how == "promoted":
        first.kill()
        part = play(standby, "standby")
        standby.terminate()
        first, standby = standby, Server(how + "-new", nth)
        first.role, standby.role = ["--standby", standby.address], ["--standby-for", first.address]
    else:
        part = play(first, "main")
        first.terminate(), standby.terminate()
        sh(f"rm -r {standby.data}" + f" && cp -a {first.data} {standby.data}" * (how == "copied"))
    first.start(), standby.start(), first.ready(), standby.ready()
    time.sleep(2)
    play(first, "main")
    shown = play(standby, "standby")
    report = run("report", first.data, standby.data, "--json")
    reported = json.loads(report.stdout or failed(report.stderr))["played_bytes"]
    shares = [round(it / part, 1) for it in (shown, reported)]
    print(f"{how}: of three equal parts, the summary and the report have {shares}")
    BOX.stop_all()
    return shares


def is_wrong(shares):
    return any(abs(it - 3) > 0.6 for it in shares)


if is_wrong(shares_billed("control", 1)):
    failed("the control's bill is wrong")
wrong = [how for how, nth in [("promoted", 3), ("copied", 5)] if is_wrong(shares_billed(how, nth))]
verdict(wrong, f"the bill is wrong in {wrong}")
