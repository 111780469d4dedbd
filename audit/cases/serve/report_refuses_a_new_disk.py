"""A pair's only match is removed, and the first server's disk is then replaced. `report` of both folders must work.

The control is the report of the standby's folder alone.
"""

import json
import shutil
import time

from _pair import Viewer, encode, failed, pair, path, run, verdict, wait_for

first, standby = pair("pair", 1)
match = first.add("cup")
encode("encoder", match)
first.await_state("cup", "live")
Viewer("fan", match["link"])
if not wait_for(lambda: time.sleep(0.5) or standby.show("cup")["summary"]["played_bytes"], 40):
    failed("the standby has no bill")
first.stream("remove", "cup")
time.sleep(3)
first.lose_power()
shutil.rmtree(path(first.data))
first.start().ready()


def played(*servers):
    done = run("report", *[it.data for it in servers], "--json")
    return json.loads(done.stdout)["played_bytes"] if done.returncode == 0 else done.stderr.strip()


if not isinstance(played(standby), float):
    failed(f"the control: {played(standby)}")
is_same = wait_for(lambda: time.sleep(0.5) or played(first, standby) == played(standby), 15)
verdict(not is_same, f"both folders give {played(first, standby)}, and the standby's {played(standby)}")
