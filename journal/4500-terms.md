# 4500. Terms: one log with two writers

**The problem.** Each origin wrote its own history, so a takeover waited for a keyframe. On real processes that cost every viewer 11 to 43 frames, and a still of 0.8 to 1.8 s. A hung disk cost 6 s.

## Options

| Option | Verdict |
|---|---|
| A shorter timeout alone | Still 45 frames lost. The keyframe is the cost. |
| Copy the log, and go on in a new epoch | Sound, but caches, object names, readings of the clock and HLS all go by the epoch. Not built. |
| Both origins sign the same numbers | Unsafe. After a pause of 3 s, 11 numbers had two contents. |
| Raft on three nodes | It adds a server and a round trip, stops without a majority, and supplies no missing frame. Not built. |
| **The standby goes on from the log, in the same epoch, under a random term** | Chosen. |

A term is part of a generation's number, so promise 5 still rests on randomness alone. It prints in place of the epoch, so numbers of release 0.6 read the same. If the standby's feed does not have the log's last bytes, it begins an epoch at a keyframe, as before.

## One chain

The first form remembered one term and its start. That cannot tell a grandparent's generations from a losing branch's, and a viewer that mixed them would ban honest parents. Now every cache and the object store hold a `Chain`, and take only what is known to lie on it.

A viewer that has played beyond a fork goes on if a hash shows that the bytes are the same. Otherwise it waits for a keyframe. Drawn faults then found a repeat: a standby whose feed lagged by 1.8 s dated the same video later, and a change of rendition went back. So every manifest of such a term states its lag.

The winner in a log was first simply the highest term. But a standby that takes over while cut off, and dies, would then beat the whole rest of the match. So a term that another outlasts by 2 s has lost.

## Whether a standby seeds

| It grants lanes | Result |
|---|---|
| Always | In a deep scene its copy lags, and its children with it: early viewers played 98.9 to 99.4%, against a limit of 99.5%. A deaf standby stalled its children for 1.5 s. It also withheld all that it had, since nobody had been pushed it. |
| Never | A viewer that could reach only the standby ran out of credit for pulls, and stood still for 2.5 s. |
| **While the other says that it feeds no swarm** | Chosen. |

Either way the origin's children are the standby's children too. What they lacked was the news: a manifest went only to children with lanes, and a silent parent kept its lanes for 0.9 s. Now a term's first manifest goes to every child, which at once stops counting on the other origin.

## The clock

The standby sets its clock by the heartbeat that came soonest. The first form kept the least for ever, so a slower origin would have left it ahead by 0.7 s in two hours at 100 parts in a million. It now lets go of a reading at 1,000 parts in a million, and at once if a later one rules it out.


## What a standby keeps

If all its children die with the origin, a standby takes itself for cut off until it has given them up, after 6 s. It kept only 5 s of input, so the log had a hole. It now keeps up to 11 s of what the log lacks.

But a standby that had itself missed seconds of both the feed and the log went on from a number that viewers had long passed, and they waited 20 s for it to catch up. Such a standby begins an epoch.

## Results

No frame was lost in any run below. All were on a busy machine.

| Fault | Longest still of four apps, on real processes with no loss (one run each) |
|---|---|
| The origin is killed, loses power or is paused | 36, 4 and 9 ms |
| It is cut off, cannot send, or hears nothing | 28, 15 and 10 ms |
| The origins are parted; the standby is killed | 13 and 10 ms |
| The origin's disk hangs | 846 ms |

A first run measured after 5 s, when apps still had 2 s in hand, and showed nothing. These tests now wait 52 s.

In simulation, on four continents with 5% loss and two seeds, the origin is lost or paused:

| Audience | Still, 90th percentile | Worst viewer's | The same with no fault | The same in 0.6 (three seeds) |
|---|---|---|---|---|
| 300 apps | up to 0.28 s | 1.54 s | 1.06 s | 2.5 s |
| 300 browsers | under 0.15 s | 1.83 s | 0.20 s | 2.2 s |
| 60 on HTTP | under 0.15 s | 0.36 s | 0 | 2.5 s |

So under loss the worst viewer misses the target of 0.5 s.

Drawn double faults found one long wait. An origin that comes back on an empty disk, and has heard one heartbeat when the standby is cut off, cannot measure its feed's lag. It signs 30 s, and viewers wait that out.

## What it costs

The median delay of those 300 apps was 1.44 and 1.63 s with a standby, and 1.45 and 1.63 s without. The copy takes about one copy of the stream from the leader's cap, which is one place fewer for a viewer on HTTP. Each origin sends 50 heartbeats a second, and a manifest of a later term is 31 bytes longer.

That share matters under a tight cap. With 14 Mbit/s for a stream of 2.3, an app that only the origin can feed played 97.4 to 98.7% through busy scenes, and 99.9% or more before. With 17.5 it plays all. The row `origin_books` now has that cap, and the old one is a known issue.
