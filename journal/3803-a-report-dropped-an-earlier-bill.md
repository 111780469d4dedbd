# 3803. A report dropped an earlier bill

**Found by** the tenth outside check. It was never released. An operator kept a copy of the folder after one match, and deleted `bill.json` to begin again. `report` of both folders gave only the second match.

**Cause.** The new bill [voids the old one's parts](3540-a-deleted-bill-voided-later-parts.md), so that a standby cannot bring them back. `report` did that to the copy too.

**Fix.** A named folder whose whole bill is void counts as an earlier bill. Nobody names a folder so as to add nothing.

A second check found that a copy from 0.5 then counted twice, if a later copy had it too. It is now looked for in the earlier bill as well.

**What is left.** A bill that is partly void may be a standby's that missed the deletion, or a kept copy from a pair of which only one began again. Nothing in it tells which. `report` leaves those parts out, and now says so.

**Tests.** Those in `bill/report.rs`, and `operations/report_drops_a_copy_from_before_the_bill_began_again.py`.
