# 3663. Going back to 0.5 doubled a bill

**Found by** the ninth outside check. One server of a pair went back to 0.5.0, was on air for 4 s, and was upgraded again. The bill was then 175% of what was played.

**The cause.** 0.5 goes on from the sum of its side's parts, and drops the parts. The other server gave those back, and both were counted.

**The fix.** A total leaves out a part if 0.5's part of that side began no later, was last on air no earlier, and has at least as much of every figure. Nothing is deleted. Showing 0.5 only its own part was not built: a lone origin would then lose the others.

**The tests** are in `bill/parts.rs`.

**What is left.** Only time on air dates a part. So it still counts twice if it was only a replay's. [3804](3804-going-back-doubled-every-bill.md) mends the case in which 0.5 never goes on air. `report` of two plain origins' folders also does, until that origin is upgraded again.
