# 3540. A deleted bill voided later parts

**Found by** the eighth outside check. It is a regression of journal 3200, and was never released.

**How it showed.** `bill.json` was deleted after a rehearsal. Later the origin returned on an empty disk while its standby was down, broadcast, and was restarted. Once the standby was back, the bill had 0% of what was counted on the new disk.

**The cause.** A deletion was a date for each side, and a copy with an older date lost all of that side's parts. An empty disk has no date.

**The fix.** `bill.begun` lists the ids of the parts that the folder's bill has had, and a deletion voids that side's by id. Copies merge their void ids. Dating each part was not built: it trusts clocks, and would leave journal 3541.

**The costs.** `bill.begun` is written again when the ids change. Each deleted part leaves its id in the bill. A part that the deleted bill never had can still come from the other origin.

**The tests** are `deletions_void_only_the_parts_that_were_deleted` and `hls/lost_disk_after_a_deleted_bill_voids_new_parts.py`.
