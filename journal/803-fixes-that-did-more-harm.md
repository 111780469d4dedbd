# 803. Fixes for attacks that did more harm than good

These bugs are still open. We built a fix for the first four, and kept none. All figures are simulated.

## Two liars keep a swarm verifying first

A viewer went on verifying first if any two parents said so, but told its children only as much as a third of its parents said. Two liars then held only the viewers whom they fed, and the marked test passed.

But a real alert is renewed by just such a few. We ran `club.toml` for 200 s with 15 more viewers who `pollute_deniably`.

| | Seeds | Mean `served` | Mean `on_time` |
|---|---|---|---|
| As shipped | 1 to 3 | 0.995 | 0.9988 |
| A third must say so | 1 to 3 | 0.991 | 0.9983 |
| As shipped | 1 to 7 | 0.995 | 0.9988 |
| The same, unless the viewer has met pollution in the last 90 s | 1 to 7 | 0.992 | 0.9982 |

The second version served less on all seven seeds, and its worst was 0.981 against 0.987. A swarm that verifies first cannot see whether the polluter has gone, so any end to the liars' alert ends a true one too. The liars cost delay, and the fix costs pictures.

## Jumping the queue

A tracker judged everyone who was not in its table, whatever they said of having been admitted, and whether they asked or announced. That closes two of [the three ways](649-jumping-the-queue.md), and the marked test passed.

It also queued honest viewers who came back from a cut. In a full swarm with cuts of 20 to 40 s, the 30 earliest viewers' `on_time` fell from 1.000 to 0.984 on one seed and to 0.967 on another. On a third it stayed at 0.997. That breaks promise 3.
A signed receipt would spare them, but not viewers of 0.3, and a liar would still get in by claiming a large uplink.

## A listener beside a buyer that has moved

We let a pass that comes from a new network displace any place that is nobody's home. The buyer then played. So did a copy of its pass at more than five addresses, and `one_pass_works_from_no_more_addresses_than_its_ticket_does` failed.
The origin sees the same in both cases: six networks, each with a request that the holder made for its cookie. A buyer that has moved now [draws a new key](807-a-new-key-for-a-new-network.md), and so gets a new home.

## Checks at a bystander

We dropped every candidate that no tracker had vouched for. The marked test passed. But honest calls lost their addresses in the other version of IP, those by way of a neighbour lost all of theirs, and no browser behind a proxy could be called.
[The ration](562-a-cookie-for-offers.md#what-is-left) is the lesser harm.

## Not built

**Slander.** [Witnesses drawn by lot](568-what-no-tracker-can-tell.md#what-could-still-be-built) would make a verdict wait for three more reports. To gauge that, we ran `few-holes.toml` with six witnesses. It missed 0.99 on 2 seeds of 40, against 1 with three. So the wait may be affordable, but [in a larger swarm it was not](810-three-more-trials.md#witnesses-drawn-by-lot).

**One pass at many addresses.** No design can stop the friends watching, since a buyer's modified viewer can feed them itself. Parents could be spared the upload if they reported their children's tickets to a tracker, and dropped those that it named. That needs two new messages, and would let a lying parent have a buyer dropped.

**A browser's quota of signals.** Forty prefixes that each send one offer look just like forty callers, and a larger quota only raises the number. A second quota, for callers to whom the tracker has named that browser, would help only in a very large swarm, since anyone can ask for parents until its victim is named.
