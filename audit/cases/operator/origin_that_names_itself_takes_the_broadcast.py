"""An origin that names itself as its partner starts, takes the broadcast from the healthy one, and stops viewers on
HTTP.

The first origin is rebuilt from the survivor's files, and only `domain` is changed, as in step 6 of the guide. So it
has `standby-for` with its own name. The control changes that line too. It passes if it refuses to start, or does no
harm."""

import time

from _site import DATA, Viewer, at, edge, encoder, failed, link, on_air, pair, set_up, verdict, wait_for

set_up("live", "standby", "edge")
pair('edge = "https://edge.test"', 'edge-budget = "100Mbit"')
edge()
encoder("live", "standby")
if not wait_for(lambda: on_air() == ["live"], 20):
    failed("the first origin is not on air")
viewers = [Viewer("app", link()), Viewer("http", link(), "--peers", "none")]
time.sleep(6)


def rebuild(edits):
    at("live", f"systemctl stop swarmcast-origin; rm -rf {DATA} /run/swarmcast; install -d -m 700 {DATA}")
    time.sleep(5)
    at(
        None,
        f"ssh root@standby.test tar -C {DATA}/ -c key input-key swarmcast.toml | ssh root@live.test tar -C {DATA}/ -x"
        " --no-same-owner",
    )
    since = time.time()
    at(
        "live",
        f"sed -i 's/^domain = .*/domain = \"live.test\"/; {edits}' {DATA}/swarmcast.toml; systemctl start"
        " swarmcast-origin",
    )
    time.sleep(25)
    waits = [it.longest_wait(since) for it in viewers]
    print(f"on air: {on_air()}; longest waits of the app and of the viewer on HTTP: {waits} s")
    return max(waits)


if rebuild('s/^standby-for = .*/standby = "standby.test:443"/') > 3:
    failed("the control stood still")
still = rebuild("")
verdict(still > 3, f"a viewer had no video for {still} s")
