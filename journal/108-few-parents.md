# When there are too few parents

**The problem.** Eight real Chromiums behind an 8 Mbit/s origin had, in three runs of three, a tab that skipped for good, though the swarm had twice the upload that it needed.
The lab showed the same. One data channel carries a seventh to a quarter of the stream at 5% loss, so five parents may be too few however fast their uplinks are.
Admission counted uplinks, and so let such tabs in. That broke promise 3.

What the design did not know is **how much a viewer's links can carry**. Only the viewer can see that, and only the origin can make it up, since its channels do not slow down for loss.

## Shortfalls and guarantees

A viewer tells the origin its *shortfall*: the lanes that its other parents do not offer, or that their connections cannot carry. While the audience is under 32, the origin sets
those lanes aside before it shares out the rest. Those who are watching go first, and among them those who forward. A newcomer gets all of its shortfall or none.
One that gets none goes back to the queue before it has played.

That left a few runs in which weak viewers limped on half a stream for a minute. They had started on lanes from other newcomers, who were turned away a moment later.
So a newcomer with few parents beside the origin is on *probation*: it starts once it has held a whole stream for 1.5 s.

Simulated, at 5% loss with 30% crashing each minute, 24 seeds. Both origins are far too small for their crowds, which is why `served` is low.

| | 12 tabs, 8 Mbit/s: `served` | `on_time` | Runs under 0.99 | 33 tabs, 200 ms apart: `served` | `on_time` | Runs under 0.99 |
|---|---|---|---|---|---|---|
| Before | 0.34 | 0.790 | 21 | 0.58 | 0.980 | 13 |
| Guarantees | 0.32 | 0.996 | 3 | 0.64 | 0.997 | 2 |
| **And probation** | 0.30 | 1.000 | 0 | 0.62 | 0.997 | 4, the worst 0.977 |

Over 40 seeds of a slightly earlier core, probation took the second swarm from 6 such runs to 3. Its cost among 150 tabs is about 0.1 s of the median join.

**What failed.**

- *Sending the limping away sooner,* by a leaky bucket of time spent short. We expected that to bound the loss. It made `on_time` worse (0.988 against 0.992), since a viewer that has played and
  is sent away still misses the match. The only cure is not to start.
- *A larger reserve for those watching,* 20% for 10%: one bad run for two in the first swarm, and 0.05 less `served`.
- *Trusting the claim.* Liars could then take the whole origin: see [entry 158](158-false-shortfalls.md).

## Two more ways to have too few

**A few stalled channels looked like a full uplink.** A tab takes a queue that most of its children see for its own. With two or three children that happens by chance, so while
fewer than four report and half the uplink is idle, the queue is taken to be the channels'.

**An audience in one prefix was a star.** A tracker offered three places to a prefix, and one strong viewer took them all. Six viewers in one office then hung on that one.
Where prefixes are few, they now share 48 places equally. Eight seeds, on a 5 Mbit/s origin: `served` from 0.65 to 1.00, and `on_time` from 0.82 to 1.00.
An audience that is all in one prefix is still believed for only about 17 viewers, since a tracker cannot tell it from one liar.

**Two weak viewers could keep everybody else out.** They had the origin's guarantees, and what was left, less the reserve, was too little to start a third. While nobody who is watching forwards, one strong newcomer may now use the reserve.
Over 500 runs of two small swarms that gave about 0.005 more `served`, and 31 runs under 0.99 for 29. Letting every strong newcomer use it (`701c94e`) gave about 0.03, but 5 such runs of 120 for 2,
and letting two in at once cost an older viewer its picture.

## Left

The promise is kept on average and in most runs of these swarms, but not in every one. The guarantee is the most intricate rule in the origin, and was fitted to them.
