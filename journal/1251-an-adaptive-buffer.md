# 1251. A buffer that follows the supply

**The problem.** Video reached the page 0.4 s after the origin had it, and the picture was 2.6 to 3.1 s behind. One constant kept 1.5 to 2.5 s in hand, whatever the network did. The lab's model had a copy of it.

## The rule

A player's *need* is the delay at which it would just have run dry: its delay, less what it has in hand just before an append. The page reads that from the element, so a track that lags, or a frame that the demuxer holds back, counts by itself.
`Pace`, in the core, aims 250 ms above the needs of the last minute, at speeds from 0.8 to 1.2. The element keeps the sound in step and at its pitch. The page and the lab both call it.

A prototype that simply kept the minute's worst spent a tenth of its time over 2.2 s behind. We saw three ways for that to happen:

| Cause | Rule |
|---|---|
| Fetching the past looks like a late supply | The first 4 s are not remembered |
| One long gap was paid for over a whole minute | After 4 s, a need that came once counts for at most 0.4 s above the usual one. One that came twice counts for up to 2 s |
| A start from an old keyframe was slow to mend | Play reaches 1.2 times when it is 0.7 s over |

**A busy processor** counts as a need too: three times a timer's lateness beyond 50 ms, or whatever was in hand when the decoder stalled. That adds at most 1.2 s, so a starved page has about the old buffer.

## What it gains by itself

These are from before the other changes, with a margin of 300 ms and 0.5 s for a need that came once. Each is one run.

| | Before | After |
|---|---|---|
| 1,030 simulated browsers on four continents: delay, median and 90th percentile | 3.35, 3.86 s | 2.31, 2.74 s |
| `served`; `stalled` | 0.9972; 0.0017 | 0.9973; 0.0020 |
| `make compare` with 10 Chromiums and no edge: delay | | 1.41, 1.61 s |
| Stalled; counting from 150 ms | | 0; 0.03% |

`make compare` dates a frame when it next looks, so it reads about 0.2 s high.

With all the changes, `make compare` has 16 Chromiums at 5% loss. Each row is one run:

| | Delay: median, 90th percentile | `stalled` | From 150 ms |
|---|---|---|---|
| 0.4, no edge | 2.60, 3.22 s | 0 | 0.10% |
| Now | **1.38, 1.70 s** | 0.06% | 0.15% |
| Now, with each link dead for 0.6 s in every 25 | 1.74, 2.00 s | 0.49% | 0.80% |
| Now, with an edge | 1.86, 2.21 s; 1.98, 2.30 s | 0.29%; 0.92% | 0.51%; 1.14% |
| On an overloaded machine, no edge: 0.4; now | 2.95, 3.67 s; 1.64, 2.17 s | 0; 0.36% | 0.13%; 0.63% |
| The same with an edge | 3.41, 3.72 s; 2.13, 2.84 s | 0; 2.0% | 0.26%; 2.0% |

**With an edge it is worse,** and we did not trace why. The edge's copy takes a quarter of that origin's cap, which may leave the swarm later, and a repair is not fetched until a generation is 2 s old.

## What failed

A minute's memory gives no warning of a first fault, and two simulated tests said so.

| Fault | Limit on `stalled` | Seeds that missed | With a reserve |
|---|---|---|---|
| A takeover, for browsers that have only HTTP | 0.02 | 44 of 48 | None, with 1.6 s |
| A downlink falls to half of the best rendition | 0.045 | 16 of 24 | One with 1.2 s, and none with 1.5 |

So a viewer keeps that reserve while it has only HTTP, or has a lower rendition to step down to. **Those viewers gain little or nothing.** A quicker step down would let a ladder's reserve shrink.
A browser in a swarm with one rendition has no reserve, so its picture stops for about a second longer at a first takeover than it did.
