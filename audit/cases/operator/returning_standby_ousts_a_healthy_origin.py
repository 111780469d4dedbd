"""A standby that comes back after half a minute takes over from a healthy origin, and says that this had fallen behind.

`swarmcast send` gives it 30 s of backlog, which it takes for the feed's frame rate. The control is back after a second.
LADDER chooses the rungs, and an empty one means none.
"""

import os
import time

from _site import Viewer, at, encoder, failed, link, log, metrics, notes, on_air, pair, set_up, start, verdict, wait_for

LADDER = os.environ.get("LADDER", '"360p:500kbit", "240p:300kbit"')
set_up("live", "standby", size=os.environ.get("SIZE", "640x360"))
pair(*[f"ladder = [{LADDER}]"] * bool(LADDER))
encoder("live", "standby")
if not wait_for(lambda: on_air() == ["live"], 20):
    failed("the first origin is not on air")
viewers = [Viewer("app", link()), Viewer("http", link(), "--peers", "none")]
time.sleep(8)


def away(seconds):
    leader = on_air()[0]
    other = "standby" if leader == "live" else "live"
    at(other, "systemctl stop swarmcast-origin")
    time.sleep(seconds)
    mark, since = len(log(other)), time.time()
    start(other)
    time.sleep(16)
    said = [it for it in notes(other, mark) if "broadcasting" in it or "Warning" in it]
    skips = sum(
        it["event"] == "skipped" and it["unix_ms"] > 1000 * since for viewer in viewers for it in viewer.events()
    )
    still = [it.longest_wait(since) for it in viewers]
    took_over = any("now broadcasting" in it for it in said)
    print(
        f"away {seconds} s: took over: {took_over}; false_takeovers {metrics(other)['false_takeovers']:.0f}; skips"
        f" {skips}; longest waits {still}"
    )
    print("".join(f"    {it[:110]}\n" for it in said), end="")
    return took_over


if away(1):
    failed("the control had a takeover")
takeovers = [away(33), away(33)]
verdict(
    any(takeovers), f"the returning origin took over from a healthy one in {sum(takeovers)} of {len(takeovers)} returns"
)
