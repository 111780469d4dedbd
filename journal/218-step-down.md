# A lower picture comes before a skip

**The problem.** When most uplinks fell to a quarter, viewers skipped where a lower rendition would have played: the `slump` family held 3 runs of 40. They stepped down only
when the tracker said that their swarm was overloaded, which it learns seconds late, and they went on pulling the old rendition while they fetched the new one.

All figures here are simulated.

## The viewer sees it first

The age of the oldest generation that a viewer lacks rises seconds before it must skip. Once that is well above its usual, the viewer steps down. Those who upload more wait longer,
so the takers go first, which may be all that the swarm needs.

| `slump`, early versions | Runs that hold |
|---|---|
| By the tracker's loads alone | 7 of 19 |
| By the viewer's own backlog | 7 of 15 |
| And it asks the old swarm for nothing beyond the keyframe at which it will leave | 12 of 15 |
| **And it leaves at that keyframe, ready or not** | 13 of 14 |

The first three are in `f36c1329`. Our first measure of "usual" was averaged so quickly that it chased the backlog, and never fired.

A newcomer whose parents have not brought it the stream in 3 s steps down too. Before, it had no backlog to measure, and waited for up to 20 s. `holes-ladder` went from 2 runs of 12 to 6 of 11.

## A whole audience steps down at once

The families have at most 400 viewers. At 1,600 one run in three failed, and at 2,500 browsers all did, though native viewers were fine.

Our first guess was that the ledger gave joins too little. A trace showed that they had 13 to 17 Mbit/s of the 25. The cost itself was the fault: each switch was a new join, with a WebSocket and an offer for each
parent, and the origin could pay for about a hundred a second. No share of the cap would do. In the final it would take minutes.

But a browser already has open links to a dozen parents, and calling one again takes a round trip and no introduction. About a fifth of viewers carry the lowest rendition for others, so nearly everyone
has such a parent, and more with each moment. So **a browser that steps down calls its old parents, and does not ask to be let in**: it takes less than it did before. Those that do not carry the rendition
refuse, and are called again. Those that do name others. The tracker is asked only if that fails.

| 2,500 browsers on a 25 Mbit/s origin, 80% throttled | `served` |
|---|---|
| By the tracker, 5 runs | 0.61 to 0.77 |
| **By neighbours**, 6 runs | 0.999 to 1.000 |
| Native viewers, by the tracker, 2 runs | 0.994 |

Two things followed from that. Beyond a panel of a thousand, browsers stop announcing, so they never heard the swarms' loads again, and could neither help nor climb back. The origin now signs the loads into each keyframe's
manifest, and such a browser climbs by its neighbours too. And the tracker counts each silent browser in whichever renditions its member of the panel is in.

A harsher slump of the same audience serves about 0.96 either way, so the cost of joining is not the only limit.

## Too quick a step

A margin of 0.6 s was chosen on swarms that do collapse. In `short.toml`, which is full but healthy, it sent viewers down for the odd late generation, and the crowd took their places.
Those who came first kept a quality of 0.81 to 0.84, where the scenario expects 0.92. We noticed only in the final figures, having compared `served` alone along the way.

| Margin | Late generations overlooked | Their quality, with 1,500 in the crowd | With all 5,000 | Elsewhere |
|---|---|---|---|---|
| 0.6 s | None | 0.85, 0.82 | 0.81 to 0.84 | `ladder` held 100 runs of 100, and `slump` 99 |
| 0.6 s | 2 | 0.92, 0.90 | | |
| 0.6 s | 4 | 0.91, 0.88 | | |
| **0.9 s** | **2** | 0.94, 0.92 | 0.92 to 0.94 | See [the results](1006-simulated-results-of-0.3-and-0.4.md#everyday-broadcasts) |
| 1.2 s | 2 | | 0.93 to 0.95 | `ladder` held 83 runs of 88, and `slump` 84 |
| 1.5 s | None | 0.95, 0.92 | | One full run of two collapsed for a while, and served 0.968 |

Keeping more room in the top swarm did nothing. We expected that overlooking stragglers would remove the trade, and it only eases it.

## Thin links, which still fall short

In `world-ladder.toml` the thin group starts on the best rendition, chokes, and falls to the lowest, where it mostly stays: a `quality` of 0.34, against 0.5 expected. On a small cut of it:

| | Thin: `served` | Thin: `quality` | Offices: `served` |
|---|---|---|---|
| As shipped | 0.93 to 0.95 | 0.31 to 0.34 | 0.91 to 0.99 |
| An uplink under 400 kbit/s stays on the edge alone | 0.96 to 0.97 | 0.23 | 0.74 to 0.87 |
| The same, and it keeps its rendition | 0.94 | 0.38 to 0.47 | 0.46 to 0.54 |
| Viewers climb into a small swarm on the promise of helpers | 0.93 to 0.94 | 0.30 to 0.34 | 0.91 to 0.99 |

The edge only moves the loss to those who have no other path. The real fault is that a viewer knows nothing of its line until it has filled it.
