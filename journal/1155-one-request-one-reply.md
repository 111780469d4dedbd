# 1155. A join as one request and one reply

## The problem

A browser's join passes 15 offers and 15 answers through its tracker, and then waits a round trip for our own handshake on each link.

## What was built

All three are in the commit "Try standing offers, bundled signals and a handshake in the offer", where `EXCHANGE` chooses among them.

| Change | How |
|---|---|
| Handshake in the offer | The Init takes 69 bytes there, and the response leaves as the link opens |
| Bundles | Offers that are ready within a tick share a message |
| Standing offers | A parent that is called twice in 0.5 s leaves five offers at its tracker, which answers later callers with those. Each end takes the other's offer for an answer |

## Simulated

`tabs.toml`, cut to 900 browsers in 10 s and 70 s in all. Seeds 1 to 3.

| | `served` | Median join, s | p99, s |
|---|---|---|---|
| Before | 0.9833, 0.9819, 0.9809 | 2.69, 3.06, 2.97 | 8.4, 8.3, 7.9 |
| **Handshake** | 0.9859, 0.9852, 0.9832 | 2.50, 2.78, 2.79 | 8.6, 8.2, 8.3 |
| And bundles | 0.9840, 0.9820, 0.9838 | 2.64, 2.91, 2.82 | 8.5, 8.3, 7.9 |
| And standing offers | 0.9859, 0.9853, 0.9851 | 2.53, 2.76, 2.73 | 8.0, 8.0, 8.3 |

On seed 3, over a thousandth of joins never ended with the handshake alone, and took 18 s with all three.

## Real browsers

Four Chromiums and two Firefoxes, behind the kernel's NATs with 1% loss, rejoined every 12 s through a tracker. The exchange alternated every 24 s. The machine was overloaded, so only large differences mean anything.

| Medians, ms | Call to connected: Chromium, Firefox | Page to first play: Chromium, Firefox |
|---|---|---|
| Before | 303, 386 | 1,415, 1,940 |
| All three | 387, 570 | 1,536, 3,078 |
| Before, in a second run | 226, 321 | 968, 2,070 |
| Handshake, in that run | 273, 341 | 1,163, 1,483 |

The rig's round trips are too short for the handshake's gain to show. With all three, only three calls met a standing offer. They all connected, in 374 to 508 ms, which is no sooner than with an answer.

## Choice

We kept the handshake alone. Bundles delay the first offers, and standing offers only won that back, for 300 lines and state at the tracker.

We expected them to save the tracker much of its work, and they saved none: a busy gateway already batches each socket's signals. Joins a second in storms on an idle machine, one run each:

| Cores, and joins offered | Handshake | All three |
|---|---|---|
| 1, 650 | 437 | 434 |
| 4, 2,400 | 1,777 | 1,800 |
| 4, 7,500 | 659 | 594 |

Calling peers while the core loads was not built.
