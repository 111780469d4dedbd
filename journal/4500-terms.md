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

