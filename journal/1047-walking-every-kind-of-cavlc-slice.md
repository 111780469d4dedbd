# 1047. Walking every kind of CAVLC slice

**The problem.** [The walk](1045-moving-a-cavlc-slice.md) knew only 8-bit 4:2:0 without MBAFF, and other slices were left alone. Release 0.4 had moved those, so streams that Chromium had started on would have stopped starting.

| Option | Why, or why not |
|---|---|
| Move such slices blindly, as 0.4 did | An uncompressed macroblock then damages the pictures. |
| **Teach the walk the rest** | Chosen. MBAFF adds a flag to each pair and changes which blocks are neighbours. Depth changes only the size of an uncompressed macroblock, 4:2:2 adds two tables, and grey drops chroma. |

We walked every slice of 30 clips from x264 but those of IDR pictures, in five pixel formats, progressive and MBAFF, at `qp` 4, 22 and 40. **The old walk failed on 1,318 of 1,450, and the new one on none.**

**A surprise.** Thirteen of those failures were among the 145 slices of progressive 8-bit 4:2:0. One type of P macroblock names no reference pictures, and the walk read them all the same. The tests had walked only the few slices that needed a change.

**What is left.** 4:4:4 is not read, nor was it in 0.4. Field pictures are still untried.

**The tests** are in `web/test/recovery-points.test.js`. One compares every picture's checksum in six such formats, and another starts Chromium on MBAFF.
