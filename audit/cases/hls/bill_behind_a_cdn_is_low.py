"""Behind a cache that reports nothing, the bill for live HLS players is more than 3% from what it sent (P248).

nginx stands in for that cache, with its reports taken out. The control is that the players are billed at all.
"""

import re

from _billing import judge_live_players

judge_live_players(lambda file: re.sub(r"(mirror /swarmcast-tally|proxy_set_header Swarmcast-Tally \S+);", "", file))
