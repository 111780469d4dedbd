# 3819. A stale low-latency playlist after a restart spoilt the export

**Found by** the tenth outside check. Soon after a restart, the origin was given a copy of the playlist that was 6 s old, and the export had old pictures amid new ones. With one of 9 s, it named a hole that was not there.

**The cause.** A copy was known to be stale only if its newest entry had been seen. Parts are listed for a few seconds, so a new run had never seen those, and followed the copy as if the packager had started again.

**The fix.** A playlist that ends with a part of an earlier segment is stale if any of its entries has been seen.

**The limit.** As with whole segments, a copy that stays for two target durations is believed.

**Tests.** `stale_parts_after_a_restart_spoil_hls_input.py`, `a_stale_copy_may_end_with_a_part_that_was_never_seen`.
