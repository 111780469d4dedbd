"""A relay whose server-wide link has expired carries nothing, but stays up and says 200 at /readyz (P35, P75).

The link lasts 15 s. Control: the relay has the match's own link, and exits.
"""

import json
import time
import urllib.request

from _serve import BINARY, Server, encode, failed, said, spawn, verdict


def readiness(nth):
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{9600 + nth}/readyz", timeout=3) as answer:
            return answer.status
    except OSError as error:
        return getattr(error, "code", 0)


def start(tag, nth, *of_match):
    server = Server(tag, nth).start().ready()
    encode(tag + "-encoder", server.add("derby"))
    server.await_state("derby", "live")
    link = json.loads(server.stream("ticket", *of_match, "--relay", "--valid", "15s", "--json").stdout)["link"]
    flags = f"--cap 100Mbit --listen 11.{nth}.1.1:7353 --metrics 127.0.0.1:{9600 + nth}"
    relay = spawn(tag + "-relay", [BINARY, "relay", link, *flags.split()])
    time.sleep(6)
    if readiness(nth) != 200:
        failed(f"{tag} was never ready")
    return relay


control, whole = start("control", 1, "derby"), start("whole-server", 2)
time.sleep(40)
print(f"control: exit status {control.poll()}, /readyz {readiness(1)}")
print(f"whole-server: exit status {whole.poll()}, /readyz {readiness(2)}\n{said('whole-server-relay')[-400:]}")
if control.poll() is None:
    failed("the control did not exit")
verdict(whole.poll() is None, f"30 s after its link expired, the relay's /readyz gives {readiness(2)}")
