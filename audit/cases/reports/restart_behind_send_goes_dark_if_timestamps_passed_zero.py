"""Behind `swarmcast send`, an origin that restarts plays nothing more if the encoder's FLV timestamps ever wrapped.

In one trial they pass from 2^32 ms to 0 after 4 s, as a channel's do every 49.7 days. In another the first pictures
are stamped just below zero, as by an encoder that does not offset its B-frames. A lone origin is killed at 18 s, and is
back 2 s later. In the third, the origin dies then, and its standby has restarted before. An app must play the 20 s that
follow. It does in the controls, which start at zero.
"""

from _resend import flv, restart, takeover
from _site import FPS, begin, clip, sandbox, together

SECONDS, KILLED = 40, 18
box = begin()
match = clip(box, "match.mkv", SECONDS)
RUNS = [
    (restart, "lone-from-zero", 0),
    (takeover, "pair-from-zero", 0),
    (restart, "lone-wrap-after-4-s", -3990),
    (restart, "lone-from-minus-80-ms", -80),
    (takeover, "pair-from-minus-80-ms", -80),
]
results = together(
    *((run, box, name, match, flv, lambda ms, by=by: (ms + by) % 2**32, KILLED) for run, name, by in RUNS)
)
after = [sum(it > (KILLED + 2) * FPS for it in played.numbers) / FPS for played, _ in results]
controls, trials, enough = after[:2], after[2:], SECONDS - KILLED - 6
if min(controls) < enough or any(len(played.numbers) < (KILLED - 5) * FPS for played, _ in results):
    sandbox.failed("a control did not play, or a trial did not begin")
sandbox.verdict(min(trials) < enough, f"afterwards apps played {trials} s, and {controls} s in the controls")
