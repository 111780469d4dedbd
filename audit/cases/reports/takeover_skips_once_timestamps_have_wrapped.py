"""Once the timestamps have wrapped, an origin that has started since makes other chunks, so its takeover skips (P4500).

MPEG-TS wraps after 1 s, and FLV passes 2^24, 2^31 or 2^32 ms after 4 s. The standby restarts at 8 s and takes over at
19 s, or a lone origin restarts then. An app must miss no picture around that. The controls begin at zero.
"""

from _resend import flv, restart, takeover, transport
from _site import FPS, begin, clip, sandbox, together

SECONDS, KILLED = 30, 19
box = begin()
match = clip(box, "match.mkv", SECONDS)
WRAP_S = 2**33 // 90_000 - 2


def near(edge):
    return lambda ms: (ms + edge - 3990) % 2**32


RUNS = [
    (takeover, "pair-control", transport, 0),
    (restart, "lone-control", transport, 0),
    (takeover, "pair-2^33", transport, WRAP_S),
    (restart, "lone-2^33", transport, WRAP_S),
    *((takeover, f"pair-2^{bits}", flv, near(2**bits)) for bits in (24, 31, 32)),
]
results = together(*((run, box, name, match, encoder, rule, KILLED) for run, name, encoder, rule in RUNS))
around = set(range((KILLED - 5) * FPS, (KILLED + 8) * FPS))
faults = [len(around - set(played.numbers)) + played.repeated for played, _ in results]
if any(faults[:2]):
    sandbox.failed("a control lost pictures")
sandbox.verdict(any(faults), f"pictures that were missed or repeated: {faults[2:]}")
