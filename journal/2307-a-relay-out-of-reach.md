# 2307. A relay out of reach

**Found by** the outside check of 0.5.0, core 4. A relay was cut off from viewers, but not from servers. Nobody was queued, and the first eight of 20 viewers played 18 to 39%.

**Cause.** Its upload counted for as long as it announced.

**Fix.** A relay that no viewer has booked for 4 s, while many lag, counts as lost. It is still named as a parent, and counts again once it is booked.
Liars can say that they lag, but can discount only a relay that nobody is using. In the script, those eight now play 100%.

**Test.** `relays.rs` in `hostile`, and `core/unreachable_relay_is_counted_for_ever.py`.

**Left.** A settled swarm tries no new parents, so the doubt lapses after 3 minutes. If the relay is still out of reach, the queue is let in, and viewers lag until it is doubted again.
A relay that some viewers reach counts in full.
