"""Thirty viewers who upload nothing watch through a relay that has the server's link. The encoder stops for 60 s.

"An encoder can leave and come back: viewers wait, and the picture moves within 3 s of its return" (taken as 5).
Control: the relay has the match's own link.
"""

import json
import time

from _serve import BINARY, Server, Viewer, encode, failed, spawn, stop, verdict, wait_for

AUDIENCE, BREAK_S = 30, 60


class Trial:
    def __init__(self, tag, nth, *of_match):
        self.tag, self.server = tag, Server(tag, nth, cap="4Mbit").start().ready()
        self.match = self.server.add("derby", bitrate=["300kbit"])
        link = json.loads(self.server.stream("ticket", *of_match, "--relay", "--json").stdout)["link"]
        spawn(tag + "-relay", [BINARY, "relay", link, "--cap", "100Mbit", "--listen", f"11.{nth}.1.1:7353"])
        self.encoder = encode(tag + "-encoder", self.match)
        self.server.await_state("derby", "live")
        time.sleep(4)

        def flags(it):
            return ["--no-upload", "--listen", f"11.{nth * 50 + it}.0.1:0"]

        self.viewers = [Viewer(f"{tag}-{it}", self.match["link"], *flags(it)) for it in range(AUDIENCE)]


trials = [Trial("control", 1, "derby"), Trial("whole-server", 2)]
if not wait_for(
    lambda: time.sleep(1) or all(it.plays(time.time() - 2) for trial in trials for it in trial.viewers), 40
):
    failed("some never watched the first half")
time.sleep(5)
stop(*[it.encoder for it in trials])
time.sleep(BREAK_S)
returned = time.time()
for it in trials:
    encode(it.tag + "-encoder", it.match)
time.sleep(40)
late = {}
for trial in trials:
    waits = sorted(round(min(it.plays(returned), default=time.time()) - returned, 1) for it in trial.viewers)
    late[trial.tag] = sum(it > 5 for it in waits)
    print(
        f"{trial.tag}: {late[trial.tag]} of {AUDIENCE} waited over 5 s for the second half. The median was"
        f" {waits[AUDIENCE // 2]} s, and the longest {waits[-1]} s"
    )
if late["control"]:
    failed("the control was late")
verdict(
    late["whole-server"],
    "the relay left during the break, and its viewers lost their places" if late["whole-server"] else "all went on",
)
