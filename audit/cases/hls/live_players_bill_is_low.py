"""The bill for live HLS players is more than 3% from what nginx sent (P192, P248).

Six players follow a broadcast from early on to its end. The control is that they play, and are billed at all.
"""

from _billing import judge_live_players

judge_live_players()
