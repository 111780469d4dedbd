# 235. A lease must not outgrow the ledger

## The problem

The ledger puts running leases on the origin's own port ahead of everything, and offers *new* ones only what seeding leaves. But a renewal could use twice the budget,
so that it could follow the stream's rate, and that budget included the running leases. So each raise made room for the next.

A lease for repairs is 15% of a stream, and its holder may ask for the whole stream at any renewal. Twelve prefixes did that, and fetched nothing.
The cap was 25 Mbit/s, and there were 24 viewers. These are real processes, and one run each:

| | Leased | Viewers played |
|---|---|---|
| Twelve prefixes, not raised | 3.7 Mbit/s | 100% |
| One prefix, raised | 4.5 | 100% |
| Three prefixes, raised | 9.5 | 100% |
| Twelve prefixes, raised | 27.1 | **34%.** The origin stopped seeding, and every picture froze |
| The same, after the fix | 7.6 | 100% |

Honest viewers make the same request when their swarm falls behind, so this could also have turned a shortage into a blackout. We did not measure that.

## The options

Only the last was built.

| Option | Against |
|---|---|
| Treat a change from repairs to the whole stream as a new lease | It closes one door. A lease also rises with a change of rendition, and with a claim to be behind in a busy scene |
| Less slack | Any slack on a budget that includes the leases compounds, and with none a plain renewal fails |
| **Pay for every rise from the ledger** | It is one more figure for the ledger to give |

Keeping a lease and raising it are now separate questions. The slack is only for keeping. A rise comes out of the ledger's part for new leases, whatever its reason.
A viewer with no other path, who was promised a stream, may rise further: up to what the swarms' essential seeding leaves. Whoever is refused keeps what it had.

## The same blackout from the other side

Bounding the leases is not enough, because the capacity can fall: the operator lowers the cap, or the origin finds that its line is slower, or liars tell it so.
Leases were still first, and a renewal that asks for no more is always granted. So the swarm was again left with nothing.

Now each swarm keeps up to two copies of its essential seeding, whatever has been promised. One run each:

| | Before | After | With no leases |
|---|---|---|---|
| 18 Mbit/s of idle leases, and the cap falls from 40 to 10 Mbit/s, beside 24 viewers | 38% | 100% | 100% |
| Fourteen prefixes hold leases and lie about loss, beside six viewers | 33% | 71% | 71% |

Holders who really fetch now bear such a shortfall, and we did not measure what they lose. Each of them is one viewer, where a copy of the seeding feeds a whole swarm.
