# 2350. One bill through a takeover

Found by the outside check of 0.5.0, core 2 and operator 9. With a separate tracker, a takeover billed 172% of nginx's bytes. The origin that gave way also showed that tracker's last viewers for ever.

A tracker sent its figures only to the origin that it followed, and each origin billed the rise in its total since the last that it had heard. So an origin that had been followed once before billed everything in between.

A tracker now keeps a total for each origin, and sends each its own every second. The origin follows that down as well as up. It forgets viewers and samples that three rounds have not repeated.

| Design | Bill, of nginx's bytes |
|---|---|
| One total | 172% |
| A total for each origin | 96 and 97%. The tracker's own had 99.6%, so the rest died unsaved with the origin. |
| The same, and what was sent within 0.6 s of the origin's last word goes to the next | 99.8 and 97.6% |

Sending one total to both, and having only the active origin bill it, is simpler. But both are active while they are parted.

Tests: `core/takeover_bills_the_edge_twice.py`, `operator/former_origin_keeps_its_last_figures.py`, and those in `control/bill_split.rs` and `control/remote.rs`.
