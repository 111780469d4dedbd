# Leases that come back

## The problem

Journal 101 keeps two accounts: the peak rates of running leases, of which a prefix may have a third, and a ledger of windows, which
also holds what was drawn under leases that have ended. Only the first knew of prefixes. Two attacks followed, each from one address,
against a budget of 100 Mbit/s with four viewers on it.

| Attack | Newcomers who got a lease, before | After |
|---|---|---|
| Take a lease, claim to have drawn its burst, give it back, and repeat | 2 of 23 | 23 |
| Take a third in small leases, and ask to have one raised | 0 of 23 | 23 |

The second works because a holder who cannot be given more closes the edge to newcomers for ten seconds. That is meant for a stream that
has outgrown its leases, and did not ask why the holder was refused. Lowering a burst and raising it again fills the ledger as the first does.

## Choices

What was drawn and given back must count against its prefix until its windows end. That is not enough, since a few prefixes can still
fill the windows, and then renewals fail. Two ways to prevent that were built, and run on a tenth of `world-edge.toml`, whose budget is spent. Seeds 1 and 2:

| | `served` | Offices' `served` | Tabs' median join |
|---|---|---|---|
| Neither | 0.9409, 0.9376 | 0.71, 0.60 | 1.21, 1.21 s |
| Count what was drawn as held in all, too (`8e1db08`) | 0.9353, 0.9343 | 0.54, 0.53 | 1.31, 1.41 s |
| **Enter each running lease in the ledger as if it will be renewed** | 0.9384, 0.9392 | 0.66, 0.63 | 1.22, 1.27 s |

The first adds two worst cases that cannot coincide: what was given back is in the nearest windows, and a young lease reaches its peak only in the furthest.
The second asks each window. Its cost is within the difference between seeds. A ledger for each prefix, at 4 kB each, was not built.

## Wrong guesses

- We held a lowered burst for ten seconds. It can be drawn for three more, and the test found renewals refused in those.
- Windows are a quarter of a second longer than peak rates assume, so the last 2.4% of the budget could be promised twice. It is now kept for renewals.
