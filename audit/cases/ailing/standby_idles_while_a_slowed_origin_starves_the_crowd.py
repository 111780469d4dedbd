"""The origin's uplink falls to a half or a fifth of its cap, and much of the crowd has no picture beside an idle
standby.

The crowd uploads less than it watches, so it relies on two thirds of the cap. In the control the uplink falls further,
to one copy of the stream. The standby then takes over, and nobody loses a picture.
"""

import sys

from _ailing import WEAK_CROWD, by_second, sandbox, share, trials

RATES_KBPS = 12_500, 5_000, 700
results = trials(
    sys.argv[1], *(WEAK_CROWD | dict(length=68, faults=[["slow_uplink", 20, 40, kbps, 0]]) for kbps in RATES_KBPS)
)
for kbps, result in zip(RATES_KBPS, results, strict=False):
    print(f"{kbps} kbit/s from 20 s, per cent of pictures by the second from 10 s: {by_second(result)}")
    print(
        "".join(
            f"  at {at:.1f} s: {line}\n" for at, _, line in result["said"] if at > 10 and "is now broadcasting" in line
        ),
        end="",
    )
half, fifth, control = (share(it, 35, 60) for it in results)
if control < 0.99 or min(share(it, 12, 19) for it in results) < 0.99:
    sandbox.failed(f"apps lost pictures before the fault, or played only {control:.1%} in the control")
sandbox.verdict(
    min(half, fifth) < 0.95,
    f"from 15 s into the fault, apps played {half:.0%} at half of the cap, {fifth:.0%} at a fifth, and {control:.0%} at"
    " one copy",
)
