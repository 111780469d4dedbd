"""One rendition's feed is held up and then catches up. HLS players get video twice, and lose their rendition (P54).

Three encoders feed three renditions, and the player has the best. That feed is held for 12 s, or in a second try the
lowest is. In the control the best is held for 4 s.
"""

import json
import re
import sys
from _sides import TRY, both
from _feeds import FeedCluster


def run(is_long):
    c = FeedCluster(sys.argv[1], 1, rates=(600, 300, 150), cap=12000, loss=0, standby=False, budget=60000, hls=True)
    players = c.homes(1, "tv", (3000, 3000), "cone", kind="television")
    c.start_servers()
    c.join(players, 8, 1)
    c.at(18.5, c.feed_fault, "hold", 12 if is_long else 4, None, [2 * TRY])
    c.until(60)
    rows = [it for it in map(json.loads, open(f"{c.finish()}/{players[0].life.name}.hls")) if it["status"] == 200]
    labels = [label for it in rows for label, _ in it.get("pictures", [])]
    assert int(labels[-1][6:]) > 45 * 25, "the player did not go on"
    names, changed = {}, set()
    for text in (it["text"] for it in rows if it["kind"] == "playlist"):
        first = int(re.search(r"MEDIA-SEQUENCE:(\d+)", text)[1])
        listed = enumerate(re.findall(r"(?m)^[^#\n].*", text), first)
        changed |= {number for number, name in listed if names.setdefault(number, name) != name}
    return [len(labels) - len({it[6:] for it in labels}), len(changed), int(labels[-1][5])]


control, *faults = both(run, 110, tries=2)
for name, found in zip(["Its own, briefly", "Its own", "Another"], [control, *faults], strict=True):
    print("{}: {} pictures came twice, {} listed segments changed, and it ended on rendition {}.".format(name, *found))
sys.exit(2 if any(control) else int(any(map(any, faults))))
