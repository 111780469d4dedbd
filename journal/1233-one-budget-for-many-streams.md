# 1233. One cap and one edge budget for many streams

## The problem

With a cap and a budget for each match, viewers queued for one after a goal while the others' lay idle. Pooling them must not let that rush take what other matches' viewers rely on.

## The design

One ledger over all swarms would need all streams to tick together, on one thread or at a barrier. So there are two levels. Each stream asks a `Pool` for five things in order:
the least that lets it be watched at all, what it holds and uses, room for its viewers to come and go, what would let more in, and the rest. The last two go by audience. Its own ledger divides what it gets, as before.

A stream takes its share on its own thread, ten times a second, and gets only what the others have let go of. The shares in force therefore never exceed the whole, with no handshake. The one `Egress` still enforces the cap on every byte.

The first step is held to a quarter of the whole for all streams together. Otherwise an encoder that sends 500 Mbit/s would have a right to two copies of that.

The gateway's bytes belong to no socket of a stream, but each stream must pace itself by its part of them. Objects are laid to the streams that have promised them, and the rest to those that are being called.

## What failed: a smaller budget for each stream

At first each stream was told that its share was the whole budget, with nginx's limit on requests scaled alike, and it asked for six copies of its bitrate to spare.
In the first run of `make saturday`, the edge served 3 requests in all, and viewers waited beside an unused budget. At 310 kbit/s a place is priced by its requests, at several times its bitrate, so a small match's share did not hold one.
Each fall of a share also counted as the operator lowering the budget, which revokes places and lets renewals go by the former figure.

Now leases are priced by the whole budget, and a stream's part only limits what it grants. It asks for the price of a place for each viewer who waits. The next run had 522 requests served.
That first run also gave all viewers one ticket by mistake, so it had fewer of them.

## What failed: equal parts of a tight budget

That budget holds only about four places. Each stream with an audience was given a little for repairs, and those with viewers waiting shared the rest equally.
In the third run no part but one held a whole place, and two viewers never played. Two things changed together, so neither was measured alone:

- A demand has a *grain*. Each stream that waits is given one whole place, the poorest first, before the rest is shared. A reserve for repairs that would be under one grain is not kept.
- A viewer who waits for a lease also asks for the cap, of which 12 Mbit/s lay idle.

## A stream that stands by

It publishes nothing, so it asked for nothing, and a match of one viewer had about 0.5 Mbit/s when it took over. It now asks for six copies of its input.
Its takeover fell from 3.0 to 2.3 s, but viewers stopped needing a new signed time between the same two runs, so the gain is not all its own.

## Results

`make saturday`: 100 apps in ten paid matches of 310 kbit/s, from 60 viewers to 1, under a cap of 30 and a budget of 16 Mbit/s. Fifty move to the smallest in 10 s, and the first server is killed meanwhile.
The programs are of the dev profile, on ten cores that other tests were using, with no delay or loss on the links. Each figure is the worst match's.

| Run | Seed | `on_time` | Slowest start | Takeover; on the edge alone | Most of the cap; of the budget | Recordings whole |
|---|---|---|---|---|---|---|
| Priced by the whole budget | 101935 | 0.9957 | 9.2 s | 3.0 s, just over; 3.8 s | 17.7; 2.7 | 10 |
| Room for a standby, and for repairs | 101935 | 0.9956 | never | 2.3 s; 3.3 s | 17.5; 0.3 | 10 |
| Whole places | 101935 | 0.9955 | 10.6 s | 2.4 s; 2.8 s | 16.3; 2.7 | 10 |
| The same | 603547 | 0.9951 | 8.8 s | 2.2 s; 2.9 s | 17.5; 2.6 | 10 |
| The same, with a cap of 15 | 101935 | 0.9950 | never | 2.2 s; 1.6 s | 10.7; 2.6 | 10 |

The edge is limited by nginx's requests here, long before its bytes, and a cap of 30 is never full.
Under half of that, all who were let in stayed on time, and the eight matches that had no crowd let everyone in. Some in the other two never played, though the server sent only 71% of its cap. Why was not traced.
