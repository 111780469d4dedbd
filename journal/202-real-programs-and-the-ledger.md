# 202. The ledger and shared addresses, with real programs

The ledger and [sharing within a building](201-apps-and-browsers-on-a-lan.md) were designed in the simulator. These are the same claims, tried with the real program
and real Chromium on one machine of 32 cores. It was busy with other work, so the times are rough. Every run is given.

| Claim | Run by | Measured |
|---|---|---|
| 30 viewers with ample upload, on a cap of 200 Mbit/s, cost the origin under a quarter of what they play | `cargo test --test processes leaves_the_work` | 0.172, 0.172 and 0.180, with their arrival |
| 20 browsers with no UDP, behind one address, all play from a cap that covers them twice | `web/test/office.test.js` with `PAGES=20`, at 400 kbit/s | All 20, in both runs |
| 25 apps and 8 browsers behind a kernel NAT with no hairpin play 99%, on at most 5 copies | `make audit DRILLS=office` | 100% each, on 4.0 and 4.0 copies |
| They all play with mDNS blocked | `DRILLS=office_without_mdns` | 100% each, on 4.1 and 4.1 copies |
| They all play with clients isolated | `DRILLS=office_with_client_isolation` | 100% each, on 34.4 copies |
| The dashboard [covers them](212-counting-every-viewer-once.md) | Each of those drills | 33 watching, 33 sampled and none queued |

## What fell short

**A small office does not fit in twice its need.** With 8 browsers, the last never played. The simulator agreed, at 400 and at 2,000 kbit/s, and showed why: each reserve is taken from what the
last one left. The origin paces at 94% of its cap, keeps 10% for joins, and keeps an empty swarm ready for one viewer. Of the rest, leases left 8% for repairs, and one prefix leaves a sixth for others.
On the origin's own port the reserve for repairs repeated what the ledger had already kept, so it has gone.

| Viewers at one address, on a cap that covers them twice | 2 | 4 | 8 | 12 | 20 |
|---|---|---|---|---|---|
| Played, before | 1 | 3 | 7 | 12 | 20 |
| Played, after | 1 | 3 | 8 | 12 | 20 |

**The last of an office waits long.** It had shown two seconds of video 18 and 20 s after the last of 20 pages opened, and 24 s after the last of 8.
