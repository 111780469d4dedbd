# 3661. A removal dropped the last copy of a bill

**Found by** the ninth outside check. The standby was down during a match, and later the first server's disk was replaced. After `stream remove`, `report` of both folders fell to 13%.

**The cause.** Only the list of streams still had that bill, and the list keeps nothing of a removed stream.

**The fix.** Before a server saves a list in which a stream is removed, it writes that stream's bill to `bills/`. `report` of several folders reads it until the recording is deleted. It also takes a folder that has bills only in its list. Keeping them in the list was not built, since servers exchange that whole.

**The cost.** A small file for each removed match. It is not given to a disk that is replaced later. If it cannot be written, the log says so and the removal goes on.

**The test** is `serve/removal_drops_the_last_copy_of_a_bill.py`.
