"""An origin that only stands by, and whose clock is fast, ends the stream of buyers whose tickets are good (P66, P68,
P3).

The origin on air is healthy, and has the right time. The standby is restarted with its clock AHEAD seconds fast.
Tickets last LIFE seconds. The control restarts it with the right time.
"""

import glob
import os
import time

from _site import (
    Viewer,
    at,
    encoder,
    failed,
    link,
    on_air,
    pair,
    said,
    sell,
    seller,
    set_up,
    start,
    stop,
    verdict,
    wait_for,
    warnings,
)

AHEAD, LIFE, VIEWERS = int(os.environ.get("AHEAD", 7200)), int(os.environ.get("LIFE", 6000)), 6
FAKE = f"LD_PRELOAD={glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0]} FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME=+"

set_up("live", "standby")
pair("require-tickets = true", seller("shop"))
encoder("live", "standby")
if not wait_for(lambda: on_air() == ["live"], 20):
    failed("the first origin is not on air")


def restart(ahead):
    viewers = [Viewer(f"{ahead}-{nth}", sell("shop", link(), LIFE)) for nth in range(VIEWERS)]
    if not wait_for(lambda: all(it.plays() for it in viewers), 20):
        failed("not everyone plays")
    time.sleep(3)
    at("standby", f"echo '{FAKE}{ahead}' > /etc/unit-env")
    start("standby", "restart")
    time.sleep(25)
    ended = [said(it.name).splitlines()[-1] for it in viewers if not it.plays(time.time() - 5)]
    newcomers = [Viewer(f"{ahead}-new-{nth}", sell("shop", link(), LIFE)) for nth in range(VIEWERS)]
    time.sleep(10)
    refused = sum(not it.plays(time.time() - 3) for it in newcomers)
    if on_air() != ["live"]:
        failed("the standby took over")
    print(
        f"{ahead} s fast: {len(ended)} of {VIEWERS} who were watching lost the stream {set(ended) or ''}, and {refused}"
        f" of {VIEWERS} newcomers; warnings {warnings('live')} {warnings('standby')}",
        flush=True,
    )
    stop(*[it.process for it in viewers + newcomers])
    return len(ended) + refused


if restart(0):
    failed("the control lost viewers")
lost = restart(AHEAD)
verdict(lost, f"{lost} of {2 * VIEWERS} buyers with good tickets lost the stream")
