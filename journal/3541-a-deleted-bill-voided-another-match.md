# 3541. A deleted bill voided another match's

**Found by** the eighth outside check. Two matches had one key and their own folders, and one's bill had once been deleted. `report` of both had 50% of their sum.

**The cause and the fix** are those of journal 3540: `report` merges the bills of one key, and the deletion's date voided the other's parts.

**The test** is `hls/deleted_bill_voids_another_matchs.py`, with the unit test of journal 3540.
