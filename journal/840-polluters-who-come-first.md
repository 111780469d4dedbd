# 840. Polluters who come first hold a small origin

This bug has since been [fixed where three honest viewers can bear witness](843-a-ban-is-reported.md).

**How it showed.** The browser test "every peer lies" was slow now and then, and [was changed](609-a-test-that-needed-a-lucky-admission.md) so that its browsers offer upload. That left no test of a browser that uploads nothing among liars.
We ran the old test twice. In one run Firefox waited 50 s for its first 100 kB. It was not queued in that run, but stayed `connecting`.

**The cause.** The origin can send one stream, and the three polluters came first and hold it. The simulator shows what follows. An honest viewer is let in, bans the polluters, and has only the origin left, which answers that it has no slot.
It can take a minute to give up and say so. The origin does not learn of the bans.

| Two browsers beside three earlier viewers, on six seeds | Served |
|---|---|
| The three are honest | 100% |
| They pollute, and the browsers offer upload | 0 to 5% |
| They pollute, and the browsers upload nothing | 0% |

So the old test passed only if the polluters sent 100 kB before they were banned, or the browser won a slot.

**What is left to try.** A ban rests on proof, but only its finder has that. An origin could give a slot in turn to a viewer that has banned all its other parents, at the price of one more claim that liars can make. We have not built that.

**The tests.** `security/scenarios/polluters_hold_a_small_origin.toml` shows the bug.
"every peer lies" now parts its two browsers before they open. They had their 100 kB within 11 s in eight runs of eight.
"nor are they harmed if the liars hold the origin's one stream" has the old workload and the old checks of the picture. It waits for a connection to a liar, unless the browsers stay queued, and not for bytes, which this bug can withhold.
[Entry 890](890-tests-that-had-become-weaker.md) brought the wait for bytes back.
