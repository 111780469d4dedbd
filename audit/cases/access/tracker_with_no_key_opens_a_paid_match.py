"""A tracker whose key was withdrawn is started again with no key, and lets anyone watch a paid match by HLS.

The server has a paid match and a free one, and names the tracker with --tracker. The tracker is the unchanged program,
given the free match's public link with the paid match's name in it. In the control it has the paid match's own link,
less the word `paid`. It breaks P65, P172, P246 and P505.
"""

import time

from _kit import (
    BINARY,
    BOX,
    WITH_EDGE,
    Player,
    api,
    encoder,
    failed,
    nginx,
    run,
    said,
    serve,
    sh,
    spawn,
    stop,
    until,
    verdict,
)

TRACKER = "11.1.1.1:7350"
serve("server", f"{WITH_EDGE} --tracker {TRACKER}")
final, friendly = api("PUT", "streams/final", {"tickets": True}), api("PUT", "streams/friendly", {})
encoder("red", final["publish"]["main"])
encoder("blue", friendly["publish"]["main"])
sh(f"{BINARY} tracker-key --data server > tracker-key")
tracker = spawn("honest", [BINARY, "tracker", "server/link", "--key", "tracker-key", "--listen", TRACKER])
nginx("server/edge-nginx.conf")
ticket = api("POST", "tickets", {"stream": "final"})["ticket"]
if not until(lambda: "has joined" in said("server") and Player("11.5.0.1").sees("final", ticket) == "red", 30):
    failed("a buyer cannot watch: " + said("server")[-500:])


def strangers(network):
    time.sleep(8)
    return [Player(f"11.{network}.{nth}.1").sees("final") for nth in range(10)]


before = strangers(6)
if run("tracker-key", "--data", "server", "--withdraw", BOX.read("tracker-key").split()[1]).returncode:
    failed("the key was not withdrawn")
if not until(lambda: "has left" in said("server"), 10):
    failed("the tracker was not dropped")
stop(tracker)
tracker = spawn("control", [BINARY, "tracker", final["link"].replace("&paid", ""), "--listen", TRACKER])
control = strangers(7)
stop(tracker)
if set(before + control) != {"403 ticket-missing"}:
    failed(f"strangers got {before} and then {control}")
spawn("keyless", [BINARY, "tracker", friendly["link"].replace("name=friendly", "name=final"), "--listen", TRACKER])
time.sleep(5)  # nginx leaves a tracker that has failed alone for ten seconds.
seen = strangers(8)
print("control: 0 of 20 players with no ticket saw the paid match")
verdict("red" in seen, f"with the free match's link: {seen.count('red')} of {len(seen)} saw it ({set(seen)})")
