"""An origin that is rebuilt at a new address copies nothing, for good, and nothing warns of it (P47, P132, P74).

The first origin's machine dies, and another takes its name, as docs/broadcaster/operating.md allows. The survivor's
resolver has the old address for 8 s more, as a short time to live gives. Later the survivor is lost too, and the match
is exported. In the control, the survivor's resolver has the new address 8 s before the new machine starts."""

import shutil
import time
from pathlib import Path

from _site import ADDRESSES, DATA, at, configure, encoder, failed, faults, link, metrics, names, on_air, pair, path
from _site import seconds_exported, set_up, verdict, wait_for, warnings, wipe

set_up("live", "standby", "spare")
FIRST = Path(path("live.test.pid")).read_text()
at("standby", "cat /etc/hosts > /run/hosts; mount --bind /run/hosts /etc/hosts")


def tell_survivor():
    at("standby", f"cat {path('hosts')} > /run/hosts")


def match(is_resolver_late):
    names(ca="11.9.0.1", **ADDRESSES)
    tell_survivor()
    Path(path("live.test.pid")).write_text(FIRST)
    at("live", "ip link set eth0 up; ip route replace default via 12.0.0.254")
    pair()
    encoder("live", "standby")
    began = time.time()
    if not wait_for(lambda: on_air() == ["live"], 20):
        failed("the first origin is not on air")
    time.sleep(max(0, began + (42 if is_resolver_late else 8) - time.time()))
    at("live", f"ip link set eth0 down; systemctl stop swarmcast-origin; rm -rf {DATA} /run/swarmcast")
    names(ca="11.9.0.1", **{**ADDRESSES, "live": ADDRESSES["spare"]})
    shutil.copy(path("spare.test.pid"), path("live.test.pid"))
    if not is_resolver_late:
        tell_survivor()
        time.sleep(8)
    at("live", f"install -d -m 700 {DATA}")
    at(
        None,
        f"ssh root@standby.test tar -C {DATA}/ -c key input-key | ssh root@live.test tar -C {DATA}/ -x --no-same-owner",
    )
    configure("live", 'standby = "standby.test:443"')
    at("live", "PAUSE=8 systemctl start swarmcast-origin")
    tell_survivor()
    is_level = bool(wait_for(lambda: time.sleep(0.5) or metrics("live").get("folders_level"), 30))
    status, found = faults(link(), "--strict")
    warned = [it for it in warnings("live") + warnings("standby") if it != "input_lag"]
    at(
        "standby",
        f"touch /run/swarmcast-origin.stopping; kill -9 $(cat /run/swarmcast-origin.pid); sleep 0.3; rm -rf {DATA}",
    )
    sent = time.time() - began
    lost = sent - seconds_exported("live")
    print(
        f"resolver late: {is_resolver_late}; level: {is_level}; check exits {status} {found}; warnings {warned};"
        f" {lost:.0f} s of {sent:.0f} lost",
        flush=True,
    )
    wipe("live", "standby")
    return lost, sent


if match(False)[0] > 4:
    failed("the control lost video")
lost, sent = match(True)
verdict(lost > 4, f"the new machine's export lacks {lost:.0f} s of {sent:.0f}")
