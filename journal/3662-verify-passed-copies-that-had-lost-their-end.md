# 3662. `verify` passed copies that had lost their end

**Found by** the ninth outside check. A backup whose `rewind` was cut in half, or empty, passed, though it was the only copy of 17 s.

**The cause.** Copies were never committed, so `rewind.ends` was never written, and their newest file was not synced. A lost end was also ignored if no record came before it.

**The fix.** Each batch is committed, as in the log. The newest file that is noted is never deleted, so a folder without it is damaged.

**The cost.** One sync for each batch, on the thread that copies. Copies that 0.5 made have no such note, and pass as before.

**The test** is `copies_that_have_lost_their_end_or_all_their_files_are_found_to_be_damaged`.
