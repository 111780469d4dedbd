# Where a tab's bytes go

A swarm of tabs sent 1.41 bytes for each that it played, and we wanted 1.33. We guessed that reports, ICE checks and handshakes
were the excess. They are not.

## The account

The lab's column is `tabs.toml` cut to 575 viewers and 120 s, with every send counted by kind. The real one is `make tab-cost`
with ten Chromiums for 20 s, one of which was not playing, so it reads a little low. Both are at 5% loss, before the change below.

| | Lab | Real |
|---|---|---|
| Video packets, without their acknowledgements | 1.267 | 1.20 |
| SCTP's own packets | 0.096 | 0.103 |
| Manifests, reports, keepalives and ranks | 0.045 | 0.074 |
| ICE, DTLS handshakes, signalling and the tracker | 0.014 | 0.004 |

(The lab's rows come to 0.01 too much: they count what a channel drops unsent, and price every SACK as a browser's.) One full video packet was:

| Block | Coefficients | Status and header | Noise | SCTP | DTLS | UDP and IP | Its SACK |
|---|---|---|---|---|---|---|---|
| 1,058 | 32 | 23 | 22 | 28 | 37 | 28 | 75 |

That is 1.23, or 1.30 after loss, and 1.32 with 2% wasted, before any control at all. Two Chromiums now spend 22 on DTLS and
about 80 on a SACK. The lab keeps the dearer total.

**Chromium acknowledges every packet, and a page cannot stop it.** `web/bench/channel.js` counts 0.5 SACKs a packet with no loss,
0.8 to 1.0 at 0.5% loss and 1.05 at 5%. That fits a sender that asks for an immediate SACK (RFC 7053) whenever its window is small,
which a thin lease never grows again; we did not read the flag off the wire. So a tab that only watches sent 258 kbit/s: 201 of
SCTP's, 50 of reports, 5 of ICE and 2 of all else. Only fewer packets, or HTTP, can lower that much.

## What we tried

The same small scenario, on seed 1.

| Change | `wire_cost` | |
|---|---|---|
| None | 1.410 | |
| Routine reports every 900 ms, not 600 | 1.411 | Presumably parents push for longer to those who have gone |
| One copy of each manifest, not two | 1.407 | Ready 30 ms later |
| No requests for ranks | 1.407 | |
| No reply to a changed lease if video will carry it | 1.413 | |
| One lane fewer | 1.410 | Ready 90 ms later |
| Fewer parents in reserve | 1.407 | The slowest are ready 180 ms later |
| Blocks of 1,082 bytes | 1.402 | |
| **That, and coefficients in GF(16): blocks of 1,098** | **1.383** | Chosen, with 1,099 |
| Blocks of 1,103, with no Noise inside the channel (charged only) | 1.373 | Not built |

These were switches of a line each, and were not kept. Control messages pay for themselves; headers are the lever.

**Longer blocks.** Journal 41 left 24 bytes for an acknowledgement to ride along. But acknowledgements go at once, and alone. With
reports coming back, datagrams of 1,136, 1,152 and 1,160 bytes were delivered alike (93.9, 94.3 and 94.6%), with no more small packets.

**Four-bit coefficients.** GF(16) is a subfield of GF(256). If weights are drawn from it, coefficients stay in it through any recoding,
so the codec is unchanged and only the wire packs them. In theory a generation then needs 0.07 more packets, or 0.2%, for a saving of 1.5%.
GF(4) would need 1.3% more to save another 0.75%. We feared for mixing in a deeper swarm, so we ran 2,575 tabs for 100 s, once:

| | `wire_cost` | Dependent | Ready, p50 / p99 | `served` | `on_time`, worst 10 s |
|---|---|---|---|---|---|
| Before | 1.438 | 0.81% | 1.08 / 2.36 s | 0.877 | 1.000 |
| After | 1.400 | 0.75% | 1.08 / 2.19 s | 0.877 | 0.979 |

It applies only once a tab has called, so native swarms are as they were. A link's share of its window came down 2%, since the window is in bytes.

Sixteen real Chromiums, settled and with no churn, by turns on an idle machine:

| | Wire cost | Video packets a second | A watcher's upload, kbit/s |
|---|---|---|---|
| Before | 1.36, 1.36, 1.36 | 256, 255, 255 | 208, 206, 205 |
| After | 1.34, 1.34, **1.69** | 247, 247, 290 | 203, 204, 380 |

In the last run tabs had 7 parents each, not 9.5, and played only 85% of the stream. We did not find out why. Tabs in swarms of eight and ten
had starved before the change too, and over 30 seeds the lab's model of these sixteen has such runs both ways: the worst cost 1.59 before
and 1.53 after. Two more real runs, of later code on a busy machine, gave 1.35 and 1.36. SACKs did not become fewer, so a watcher's upload is as it was.

**Dropping Noise** would save as much again, which with the above is about 1.35. It needs the DTLS fingerprint bound to the peer's key in three
drivers, and every connection closed when its channel is replaced. A slip there lets a go-between pose as a parent, so it should not be done in passing.
Even with it, the lab would not reach 1.33 under churn and 5% loss.
