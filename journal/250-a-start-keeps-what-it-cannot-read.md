# 250. A start keeps what it cannot read

**How it showed.** With one bit flipped in the last record, a start cut that record off, and `verify` then passed. With every record in a framing that it did not know, a start deleted the whole log.

**The cause.** Recovery cut off whatever followed the last intact record, through any number of segments. It took damage for a write that had never finished.

**The fix.** A start cuts only a record that the newest segment ends in the middle of, and only if an intact record or nothing comes before it. It deletes only a newest segment that is then empty.
It says how much it could not read. Retention now spares the segment with the newest intact record, and not simply the newest, since that record gives the epoch to exceed.

**What it cost.** Some file systems leave zeros in place of unsynced bytes after a power cut. Those cannot be told from confirmed bytes that were zeroed later, so `verify` now reports them as damage, until retention removes the segment.
A start reads the newest segment twice.

**Tests.** `a_start_leaves_every_byte_that_it_cannot_read`, `retention_spares_the_newest_intact_record_though_damage_follows_it`, and `any_flipped_bit_is_noticed_and_costs_only_its_own_record`,
which used to expect the last record to be cut. `audit/cases/storage/startup_deletes_confirmed_records.py` shows it with the real program.
