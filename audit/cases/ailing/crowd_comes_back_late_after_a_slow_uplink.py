"""A lone origin's uplink halves for 30 s. Once it has recovered, some apps still get nothing of the next 5 s or more.

The crowd uploads less than it watches, so about a third of it is dropped meanwhile. There are three trials, and the
middle one counts. The control has no fault.
"""

import sys

from _ailing import FPS, WEAK_CROWD, by_second, sandbox, share, trials

RECOVERY = 45
SETTINGS = WEAK_CROWD | dict(pair=False, length=80)
control, *results = trials(
    sys.argv[1], SETTINGS, *[SETTINGS | dict(faults=[["slow_uplink", 15, RECOVERY - 15, 12_500]])] * 3
)
waits = []
for result in results:
    print(f"per cent of pictures by the second from the recovery: {by_second(result, RECOVERY)}")
    waits.append(
        max((frame + 1 for app in result["played"] for frame, got in enumerate(app) if not got), default=0) / FPS
        - RECOVERY
    )
if share(control, 25, 72) < 0.99:
    sandbox.failed(f"apps played {share(control, 25, 72):.1%} with no fault")
waits.sort()
sandbox.verdict(
    waits[1] > 5,
    f"the last app was given nothing of the first {', '.join(f'{it:.0f}' for it in waits)} s after the recovery",
)
