"""A standby is rebuilt from a copy of the first server's data folder. Every fixture that was added by then is counted
on one side by both, so after a takeover the API and the dashboard show only the larger of the two parts
(P192, P456).

Control: it is rebuilt on an empty folder.
"""

import time

from _serve import BOX, Viewer, encode, failed, pair, sh, verdict


def share_billed(tag, nth, is_seeded):
    first, standby = pair(tag, nth)
    match = first.add("derby")
    standby.terminate()
    sh(f"rm -r {standby.data}" + f" && cp -a {first.data} {standby.data}" * is_seeded)
    standby.start().ready()
    viewers = [Viewer(f"{tag}-{it}", match["link"]) for it in range(3)]
    encoder = encode(tag + "-encoder", match, seconds=40)
    time.sleep(20)
    first.terminate()
    first.start().ready()
    encoder.wait(40)
    standby.stream("end", "derby")
    time.sleep(8)
    played = sum(it["bytes"] for viewer in viewers for it in viewer.events() if it["event"] == "played")
    share = first.show("derby")["summary"]["played_bytes"] / played
    print(f"{tag}: the summary has {share:.0%} of what was played")
    BOX.stop_all()
    return share


if abs(share_billed("control", 1, False) - 1) > 0.15:
    failed("the control's summary is wrong")
share = share_billed("seeded", 3, True)
verdict(abs(share - 1) > 0.15, f"it has {share:.0%}")
