# 6251. Revoked leases that lingered

**The problem.** With no declared rate, the stream doubles on a full edge. The newest places are revoked, so that the rest can be raised. Earlier viewers on HTTP skipped all the same, on 12 seeds of 24, where 0.6 missed one. All figures are simulated.

We guessed at the tokens that are kept for racing a late fetch, and then printed every grant. Three of eight revoked leases were still counted 6 to 12 s later, and three of the oldest holders stayed at half the rate meanwhile.

- **Two had moved.** A revoked holder that asks is given the origin's own port, if that has room. A viewer knows of one lease, so it never gave the old one back.
- **One had not heard.** The notice used to go by its WebSocket. A tab that makes POSTs does not listen, and this one had been raised in part, so it was slow to fall behind and ask.

`undeclared_still_picture_cheapens_leases`, on eight seeds. The limit for the offices is 0.99.

| | Offices' `on_time` | Misses | `served` |
|---|---|---|---|
| Before, on seeds 1 to 8 | 0.988 | 5 | 0.513 |
| A revoked holder gets nothing until it has given its lease back | 0.996 | 1 | 0.501 |
| A tab with a place listens | 0.992 | 3 | 0.508 |
| Its first lease at the origin is short, and the renewal ends the old one | 0.9955 | 2 | 0.512 |
| That, and it listens | 0.9997 | 0 | 0.510 |
| That, and anyone 2 s behind asks | 0.996 | 1 | 0.514 |
| **That, and a holder whose lease is slower than the stream asks,** on 16 seeds | 0.9986 | 0 | 0.517 |

Refusing cost the two movers their picture. The old lease cannot end at the first grant, since that answer may be lost, and the budget must hold then too.
Listening did best, but a renewal may overtake the held POST, which costs a handshake, and a paid stream's replies are sealed from the part that would decide to listen.

On seeds 101 to 124, which were not tuned on, none missed. The worst was 0.995, and `edge_peak` was at most 0.85.

**What it costs.** In a scene that has emptied its bucket, a viewer on HTTP alone asks once a second from then, and not from when it is 4 s behind. That was not measured in a crowd. A tab still hears of a lower budget only at its next renewal.
