"""One rendition's feed stops, goes on from where it was, and stays late. Its HLS players get video twice (P54).

Another rendition's segments stand in for it meanwhile. It stops for 12 s, or in the control for 4 s.
"""

import json
import sys
from _sides import both
from _feeds import FeedCluster
from _video import FPS


def run(is_long):
    c = FeedCluster(sys.argv[1], 1, rates=(600, 300, 150), cap=12000, loss=0, standby=False, budget=60000, hls=True)
    players, seconds = c.homes(1, "tv", (3000, 3000), "cone", kind="television"), 12 if is_long else 4
    c.start_servers()
    c.join(players, 8, 1)
    c.at(18.5, c.feed_fault, "drop", seconds, None, [0])
    c.at(20, c.late_frames.__setitem__, 0, seconds * FPS)
    c.until(50)
    rows = map(json.loads, open(f"{c.finish()}/{players[0].life.name}.hls"))
    numbers = [int(label[6:]) for it in rows for label, _ in it.get("pictures", [])]
    assert numbers[-1] > 28 * FPS, "the player did not go on"
    return len(numbers) - len(set(numbers))


control, fault = both(run, 100)
print(f"{fault} pictures came twice, and {control} in the control.")
sys.exit(2 if control > FPS else int(fault > FPS))
