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

| | Against |
|---|---|
| A ledger for each prefix | 4 kB each |
| Count what was drawn against the prefix alone | A few prefixes still fill the windows, and then renewals fail |
| **Count it as held, by the prefix and in all, until its windows end** | Fewer quick starts when the budget is short |

With that, what is held bounds every window, so a renewal always fits. Only the last was built.

## Wrong guesses

- We held a lowered burst for ten seconds. It can be drawn for three more, and the test found renewals refused in those.
- Windows are a quarter of a second longer than peak rates assume, so the last 2.4% of the budget could be promised twice. It is now kept for renewals.
