"""Two healthy servers, on a real disk. A match is removed while, within 3 ms, its name is added at both: as a free
match at the first, and as a paid one at the standby. That is done up to 300 times.

Only servers that are apart add one name twice, and then each match has a page of its own. Control: the removal is
confirmed before the two are added.
"""

import atexit
import random
import shutil
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _pair import BOX, failed, pair, verdict

folder = tempfile.mkdtemp(prefix="swarmcast-")
atexit.register(lambda: (BOX.stop_all(), shutil.rmtree(folder)))
first, standby = pair("pair", 1, start=False)
first.data, standby.data = folder + "/first", folder + "/standby"
first.start(), standby.start(), first.ready(), standby.ready()
pool = ThreadPoolExecutor(4)


def race(name, removers):
    first.add(name)
    if not removers:
        first.call("DELETE", f"streams/{name}")
    calls = [(first, "PUT", {}), (standby, "PUT", {"tickets": True})] + [(it, "DELETE", None) for it in removers]
    start = threading.Barrier(len(calls))

    def send(call):
        start.wait()
        time.sleep(random.random() * 0.003)
        return call[0].call(call[1], f"streams/{name}", call[2])

    made = [it for status, it in pool.map(send, calls) if status == 201]
    shares_a_page = len(made) == 2 and made[0]["page"] == made[1]["page"]
    if shares_a_page and not shown:
        shown.append(name)
        print(
            [
                (it["id"], it["page"], f"paid: {it['settings']['tickets']}", f"on_standby: {it['on_standby']}")
                for it in made
            ]
        )
        print(f"that page's status says paid: {first.status(name)['paid']}. {first.show(name).get('warnings')}")
    first.call("DELETE", f"streams/{name}")
    return shares_a_page


def count(tag, removers):
    end, found = time.time() + 35, []
    while time.time() < end and len(found) < 300:
        found.append(race(f"{tag}{len(found)}", removers))
    print(f"removed at {len(removers)} servers meanwhile: {sum(found)} of {len(found)} races added two with one page")
    return sum(found)


shown = []
if count("control", []):
    failed("the control added two")
doubles = count("one", [first]) + count("both", [first, standby])
verdict(doubles, f"{doubles} times a paid and a free match were confirmed with the same page")
