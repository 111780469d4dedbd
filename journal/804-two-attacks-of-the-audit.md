# 804. Silent connections to the RTMP port, and an attack that no longer attacked

## Silent connections took half a core

**How it showed.** In the audit's `rtmp_silent_flood`, the origin used 0.49 and 0.55 of a core in two runs. The limit is 0.5.

**The cause.** Each new connection began a round, in which the listener polled and measured all 64 that it held. That was up to 3,000 rounds a second.

**The fix.** Rounds are at least 2 ms apart, unless a whole batch of connections was waiting. In one run on a busy machine, the origin then used 0.28 of a core against 65,000 connections, where the 0.49 was against 71,000.

**What it cost.** Each step of an encoder's handshake may wait 2 ms. Its video does not pass through these rounds.

**Test.** `strangers_who_come_one_by_one_cannot_have_every_connection_looked_at_for_each`.

## `relayed_signals` had gone stale

[A tracker passes signals on only to addresses that have returned a cookie](562-a-cookie-for-offers.md), and this attack's never had. It now returns one. The origin passed on 12,171 of its offers, and kept every promise.
