"""While `origin --rewind` serves the replay, its /status says "over". A `watch` that comes then says "still connecting"
and never exits. P17, P13.

The control was watching when the broadcast ended.
"""

import json

from _common import Origin, Viewer, check, failed, get, problems, said, verdict, wait_for

o = Origin("origin", "--cap", "20Mbit", "--listen", "11.1.0.1:7350", "--rewind", "1h", seconds=8)
control = Viewer("control", o.link)
wait_for(lambda: "plays the replay" in said("origin"), 40) or failed("there is no replay")
if control.process.poll() != 0:
    failed("the control did not learn of the end")
late = Viewer("late", o.link)
wait_for(lambda: late.process.poll() is not None, 40)
last = said("late").splitlines()[-1]
print(
    "/status:",
    json.loads(get("11.1.0.1:7350", "/status")[1])["state"],
    "; check:",
    [it for it in problems(check(o.link)[1]) if "failed" in it],
)
verdict(late.process.poll() is None and "connecting" in last, f"after 40 s: {last[:60]}")
