"""Over ten minutes after its key is withdrawn, a tracker named by --tracker is still trusted by nginx, which sends it
each HLS player's ticket before it asks the origin. That goes on after a restart of the origin, and with the new file.

P505 gives that power 10 minutes, so this takes 11. The control is a new process with the withdrawn key, which has never
been given the secret: nginx sends it nothing. A ticket counts as delivered if the tracker answers the request that has
it.
"""

import os
import time
from pathlib import Path

from _kit import (
    BINARY,
    BOX,
    WITH_EDGE,
    Player,
    failed,
    nginx,
    origin,
    origins_ticket,
    path,
    reload_nginx,
    run,
    said,
    sh,
    spawn,
    stop,
    until,
    verdict,
)

TRACKER, FLAGS = "11.1.1.1:7350", f"{WITH_EDGE} --require-tickets --tracker 11.1.1.1:7350"
LOG = f"log_format asked '$upstream_addr|$upstream_status|$request_uri'; access_log {path('asked.log')} asked;"


def site():
    """The origin's file, with a log that says who was asked."""
    text = BOX.read("match/edge-nginx.conf").replace("access_log /var/log/nginx/swarmcast.log", "#")
    Path(path("logged.conf")).write_text(LOG + "\n" + text)
    return "logged.conf"


def delivered(network):
    tickets = [origins_ticket("match") for _ in range(5)]
    for nth, ticket in enumerate(tickets):
        if not until(lambda: Player(f"11.{network}.{nth}.1").sees(ticket=ticket) == "red", 30):  # noqa: B023
            failed("a buyer cannot watch")
    lines = [it.split("|") for it in BOX.read("asked.log").splitlines()]
    answered = [uri for who, status, uri in lines if who.startswith(TRACKER) and status[:3] in ("302", "404")]
    return sum(any(it in uri for uri in answered) for it in tickets)


programs = origin("match", "red", FLAGS, 750)
sh(f"{BINARY} tracker-key --data match > tracker-key")
tracker = spawn("tracker", [BINARY, "tracker", "match/link", "--key", "tracker-key", "--listen", TRACKER])
until(lambda: "has joined" in said("match"), 20)
edge = nginx(site())
if delivered(5) != 5:
    failed("the tracker was never asked")
run("tracker-key", "--data", "match", "--withdraw", BOX.read("tracker-key").split()[1])
if not until(lambda: "has left" in said("match"), 10):
    failed("the tracker was not dropped")
stop(*programs)
origin("match", "red", FLAGS, 750)
reload_nginx(edge, site())
time.sleep(int(os.environ.get("WAIT_S", "615")))
after = delivered(6)
stop(tracker)
spawn("control", tracker.args)
time.sleep(3)
if control := delivered(7):
    failed(f"a new process was sent {control} tickets")
print("control: a new process with the withdrawn key was sent 0 of 5 new tickets")
verdict(after, f"the one that was running at the withdrawal was sent {after} of 5")
