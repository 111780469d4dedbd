"""A standby comes back on a new disk, and copies the bill of a match that has been removed. `report` of its folder has
that match, but its dashboard's totals do not (P77).

Journal 7506 has the totals keep removed matches. The control is the same server after one more restart.
"""

import json
import time

from _pair import Viewer, encode, failed, metrics, pair, run, sh, verdict, wait_for


def shown(server):
    return 3600 * metrics(server.dashboard).get("server_bill_viewer_hours", 0)


def reported(server):
    return 3600 * json.loads(run("report", server.data, "--json").stdout or "{}").get("viewer_hours", 0)


first, standby = pair("pair", 1)
match = first.add("cup")
encode("encoder", match)
first.await_state("cup", "live")
viewers = [Viewer(f"viewer{nth}", match["link"]) for nth in range(3)]
time.sleep(12)
first.stream("end", "cup")
wait_for(lambda: standby.status("cup").get("state") == "over", 30)
first.stream("remove", "cup")
standby.lose_power()
sh(f"rm -r {standby.data}")
standby.start().ready()
if not wait_for(lambda: time.sleep(1) or reported(standby) > 0.9 * shown(first) > 0, 60):
    failed("the bill was never copied")
wait_for(lambda: time.sleep(1) or shown(standby) > 0.9 * shown(first), 20)
truth, before = shown(first), shown(standby)
standby.terminate()
standby.start().ready()
if not wait_for(lambda: time.sleep(1) or shown(standby) > 0.9 * truth, 20):
    failed("a restart did not bring the totals back")
verdict(before < 0.9 * truth, f"the new disk's dashboard has {before:.0f} s of viewing, and the other's {truth:.0f} s")
