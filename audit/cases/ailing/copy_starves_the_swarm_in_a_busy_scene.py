"""The copy between two origins takes a busy scene's seeding, so apps fall 7 s behind and skip when a relay is slow.

The servers and the stream are those of the audit's `ailing`: a cap of 14 Mbit/s, an edge, a relay, and scenes of 0.6
and 3 Mbit/s. The relay's uplink is slow for 12 s of each busy scene. The control is the same with no standby. """

import sys

from _ailing import by_second, delay, sandbox, share, trials

SETTINGS = dict(
    loss=5,
    far=True,
    swings=True,
    length=70,
    apps=30,
    offices=1,
    budget=12_000,
    relay=30_000,
    faults=[["slow_relay", 18, 12, 500], ["slow_relay", 48, 12, 500]],
)

pair, lone = trials(sys.argv[1], SETTINGS, SETTINGS | dict(pair=False))
for name, result in ("pair", pair), ("lone", lone):
    print(f"{name}, per cent of pictures by the second from 10 s: {by_second(result)}")
figures = [f"{share(it, 12, 62):.1%} of pictures, {delay(it, 30, 40):.1f} s behind" for it in (pair, lone)]
if share(lone, 12, 62) < 0.99:
    sandbox.failed(f"a lone origin's apps played {figures[1]}")
sandbox.verdict(
    share(pair, 12, 62) < 0.99 or delay(pair, 30, 40) > delay(lone, 30, 40) + 2.5,
    f"a lone origin's apps played {figures[1]}, and a pair's {figures[0]}",
)
