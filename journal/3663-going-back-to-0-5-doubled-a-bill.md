# 3663. Going back to 0.5 doubled a bill

**Found by** the ninth outside check. One server of a pair went back to 0.5.0, was on air for 4 s, and was upgraded again. The bill was then 175% of what was played.

**The cause.** 0.5 goes on from the sum of its side's parts, and drops the parts. The other server gave those back, and both were counted.

**The fix.** A total leaves out a part if 0.5's part of that side began no later, was last on air no earlier, and has at least as much of every figure. Nothing is deleted. Showing 0.5 only its own part was not built: a lone origin would then lose the others.

**The tests** are in `bill/parts.rs`.

**What is left.** Only time on air dates a part. So it still counts twice if it was only a replay's. [3804](3804-going-back-doubled-every-bill.md) mends the case in which 0.5 never goes on air. `report` of two plain origins' folders also does, until that origin is upgraded again.

**A second look.** A replay of 5 bytes and then a sum of 6 is stored just as a sum of 6 and then a replay of 5, and the right totals are 6 and 11. So it is a limit. [This release's bills cannot be doubled](4251-an-earlier-release-sets-the-bill-aside.md).
Two further clues exist for some folders, and were not used. `bill.begun` lists 0.6's parts, until 0.6 runs again and rewrites it. And a sum that 0.5 only copied equals that of some subset of the parts.
Each would be one more guess, kept only for having run an older program on newer data.
