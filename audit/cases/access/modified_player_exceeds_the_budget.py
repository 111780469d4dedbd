"""One HLS player that fetches a segment again and again takes nginx over the edge's budget (P49).

The control is the same player before that, when it has fetched each segment once.
"""

import time

from _kit import EDGE, Player, failed, nginx, origin, until, verdict

IN_TEN_SECONDS = 4e6 * 10 / 8
origin("match", "red", f"--hls --edge http://{EDGE} --edge-budget 4Mbit", 60)
nginx("match/edge-nginx.conf")
player = Player("11.5.0.1")
if not until(lambda: player.sees() == "red", 30):
    failed(f"the player was told {player.answer}")
((name, segment),) = player.segments.items()
drawn, end = len(segment), time.time() + 10
if drawn > IN_TEN_SECONDS:
    failed("the control is over the budget")
while drawn <= 2 * IN_TEN_SECONDS and time.time() < end:
    drawn += len(segment) * bool(player.get(name))
verdict(drawn > IN_TEN_SECONDS, f"it drew {drawn / IN_TEN_SECONDS:.0%} of ten seconds of the budget")
