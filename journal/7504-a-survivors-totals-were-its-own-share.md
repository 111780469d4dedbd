# 7504. A survivor's totals were its own share

**Found by** the outside check of 0.7.0, operator 5. Once the first origin was lost, the standby's dashboard had a fifth of the match's viewer-hours. `report` had the same fault, which was fixed earlier.

**The cause.** Each origin showed its own side's parts, so that a pair's figures could be added. After a loss there is nothing to add them to.

**The fix.** Either origin shows the whole match, as `serve` already did. Take the larger of a pair's figures, and not their sum.

**The test** is `operator/survivors_bill_leaves_out_the_lost_origin.py`, which now judges the dashboard too.
