"""Under `serve`, HLS players on a free match take the room that a paid one's buyers need.

The control is a buyer who comes before them.
"""

import time

from _kit import EDGE, Player, api, encoder, failed, nginx, serve, until, verdict

serve("server", f"--hls --edge http://{EDGE} --edge-budget 10Mbit")
final, friendly = api("PUT", "streams/final", {"tickets": True}), api("PUT", "streams/friendly", {})
encoder("red", final["publish"]["main"])
encoder("blue", friendly["publish"]["main"])
nginx("server/edge-nginx.conf")


def buys(nth):
    return Player(f"11.5.{nth}.1").join("final", api("POST", "tickets", {"stream": "final"})["ticket"])


if not until(lambda: buys(0) and Player("11.6.0.1").join("friendly"), 30):
    failed("nobody can watch")
strangers, let_in = [], 0
for turn in range(22):
    for network in range(3):
        if (player := Player(f"11.{6 + network}.{turn}.1")).join("friendly"):
            strangers.append(player)
    for it in strangers:
        it.get(it.playlist)
    let_in += turn >= 14 and buys(turn)
    time.sleep(0.2)
verdict(let_in < 8, f"beside {len(strangers)} strangers, {let_in} of 8 buyers were let in")
