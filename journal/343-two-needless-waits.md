# Two needless waits at a takeover

**Giving way to nobody.** An origin that finds a keyframe in the backlog of a standstill gives way, since the other may have taken over there. It did so even when the other had no feed,
and 4.2 to 6.2 s were then lost. It now carries on if the other's last heartbeat before the standstill said that it had no input.

**A hung disk, taken for a bursty feed.** A passive origin counts no frames while its disk is busy. It took that for a pause in its feed, and so waited twice as long again before its next takeover:
pictures stood still for 15 s. A gap of over 1.75 s that the disk caused now counts as an outage, which says nothing of the feed.

Neither fix has a cost that we know of.

**The tests** are the last two in `crates/proto/tests/hostile/failover_silence.rs`, with `audit/cases/storage/gives_way_to_partner_with_no_feed.py` and `audit/cases/promises/slow_takeover_after_disk_hang.py`.
