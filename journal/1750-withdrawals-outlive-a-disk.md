# 1750. Withdrawals outlive a disk

**Found by** reading, and confirmed three times by the outside check of 0.5.0 (U1). A tracker's key was withdrawn at both servers. One came back on an empty disk, and took that tracker again.

**Cause.** `withdrawn-trackers` was a local file, and a missing one counted as empty.

**Fix.** Under `serve`, the ids join the list of matches as a set that only grows, and are caught up with it. Two plain origins exchange the set by one sealed call, at a start and whenever it grows. Until that call is answered, an origin accepts no key.

| If the other origin does not answer | Against it |
|---|---|
| Trust the disk | That is the bug, with one more fault. |
| Broadcast nothing, as `serve` does | A match goes dark over a list that is nearly always empty. |
| **Use a copy in the machine's memory. With none, refuse keys until `tracker-key --carry-on`** | After a reboot, a lone origin lets its viewers in by itself until the operator acts. |

Heartbeats could not carry the set: a 0.5 partner rejects one with a field that it does not know, and the set has no bound. Only the last option was built.

**Test.** `an_origin_on_an_empty_disk_accepts_no_key_until_it_has_caught_up`, the seeded model in `serve/model.rs`, `withdrawn_tracker_returns_with_an_empty_disk.py` and `withdrawn_tracker_returns_with_a_rebuilt_origin.py`.

**Cost.** Two origins with keyed trackers need TCP to each other. After a restart, trackers wait for one call, which takes up to 2 s if the other's machine has gone.

The core gained only the flag that refuses keys. Against the commit before, `make paired` passed all 53 sets, with no difference in any figure.
