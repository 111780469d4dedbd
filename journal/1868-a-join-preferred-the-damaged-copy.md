# 1868. A join preferred the damaged copy

**Found by** the outside check of 0.5.0, recording 9. Two lost datagrams left 100 corrupt pictures, though the other folder was whole.

**The cause.** A remuxer hides the loss, and sizes were not compared where two muxers' bytes could differ.

**The fix.** Copies are compared by the bytes of their coded pictures, which no muxer changes. A copy with [a hole](1864-a-join-followed-a-take-across-its-hole.md) is not whole.

**Tests.** The seeded model in `recording/join/model.rs`, `join_prefers_the_damaged_copy.py`.
