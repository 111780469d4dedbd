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
