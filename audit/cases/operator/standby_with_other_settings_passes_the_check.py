"""A setting that only one origin of a pair has passes `check --strict`, raises no warning, and bites at the takeover
(P74, P112).

Each round sets a pair up, checks it, stops the first origin, and tries what a user would. The control's files are
alike. A round passes only if the check fails, an origin warns, and nothing is harmed. """

import time

from _site import (
    at,
    edge,
    encoder,
    failed,
    faults,
    link,
    on_air,
    pair,
    plays,
    sell,
    seller,
    set_up,
    ticket,
    verdict,
    wait_for,
    warnings,
    wipe,
)

set_up("live", "standby", "edge")
PAID = ["require-tickets = true", 'edge = "https://edge.test"', 'edge-budget = "100Mbit"']
SHOP, STOLEN, HLS = seller("shop"), seller("stolen"), "hls = true"
BOTH_SELLERS = STOLEN[:-1] + ", " + SHOP.split("[")[1]


def television():
    address = f"https://edge.test/hls/master.m3u8?ticket={ticket('standby').split('ticket=')[1]}"
    return at(None, f"timeout 12 ffmpeg -v error -i '{address}' -t 1 -f null -", must=False).returncode == 0


HARMS = {
    "buyers are refused": lambda: not plays(sell("shop", link())),
    "a dropped seller's tickets play": lambda: plays(sell("stolen", link())),
    "televisions get nothing": lambda: not television(),
}


def attempt(name, standby, harms):
    pair(*PAID, main=[SHOP, HLS], standby=standby)
    at("edge", "nginx -s stop 2>/dev/null || true; sleep 0.3; rm -rf /etc/nginx/conf.d/edge.conf /var/lib/nginx/*")
    edge()
    encoder("live", "standby")
    if not wait_for(lambda: on_air() == ["live"], 20):
        failed("the first origin is not on air")
    wait_for(lambda: not warnings("live") + warnings("standby"), 8)
    time.sleep(2)
    status, found = faults(sell("shop", link()), "--strict")
    warned = warnings("live") + warnings("standby")
    at("live", "systemctl stop swarmcast-origin")
    time.sleep(5)
    harmed = [it for it in harms if HARMS[it]()]
    print(
        f"{name}: check exits {status} {found}, warnings {warned}; after the takeover: {harmed or 'no harm'}",
        flush=True,
    )
    wipe("live", "standby")
    return (bool(status), bool(warned)), harmed


if attempt("control", [SHOP, HLS], HARMS) != ((False, False), []):
    failed("the control did not pass")
rounds = [
    attempt("no seller and no hls on the standby", [], ["buyers are refused", "televisions get nothing"]),
    attempt("a seller dropped only on the origin", [BOTH_SELLERS, HLS], ["a dropped seller's tickets play"]),
]
silent, harmful = sum(not all(told) for told, _ in rounds), sum(bool(harmed) for _, harmed in rounds)
verdict(silent or harmful, f"of {len(rounds)} unlike pairs, {silent} went untold, and {harmful} did harm")
