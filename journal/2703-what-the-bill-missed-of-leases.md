# 2703. What the bill missed of leases

**Found by** the check of the promises, which read 96.5% of nginx's bytes in two runs, and by the fourth outside check.

We had taken the 96.5% for a lag. Comparing the bill with the log every 2 s showed a lag of only about a second. The rest was lost for good, at faults.

| How it showed | Cause | Fix | After |
|---|---|---|---|
| `three_matches` lost 8 MB of 192 when its origin died in a rush | A quick start, and any newcomer's backlog, were billed only once reported | They are estimated until then | 100.7%, from 95.1% |
| With a tracker paused for 20 s, the bill had 95% | On waking it billed half of each lease that it had lost. Others billed the gap only while it was silent. | It bills up to the pause. They bill from then, until its holders have moved. | 100.2 and 101.8% |
| After a break of 56 s, the bill had 66% of the requests | No lease is renewed in a break, and the next began a new count | A holder that returns to its place is billed for them | 100.0% |

We also estimated new leases for repairs. Those are short, and `trackers` then read 102.3% after its takeover, so that was taken out, though it proved not to be the main cause.

**Tests.** `core/paused_tracker_puts_the_bill_off.py`, `core/requests_in_a_break_are_not_billed.py`, and two in `edge/tests/places.rs`.

**The cost.** For a few seconds in a rush, the bill can be too high.

`make paired`, run once for this and journal 2705, passed all 54 comparisons. On seed 21, `trackers` then read 102.0% and `three_matches` 99.1%.
