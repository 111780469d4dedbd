# 2659. The last third of a second at a takeover

**Found by** `takeover_leaves_a_hole_in_hls.py`, which still failed 7 runs of 55 after [1834](1834-the-hole-at-each-takeover.md).

**The cause.** 1834 blamed the round trip. But the missing generation was 180 ms old, and in other runs the standby had it within 30 ms. Its copy was sent as a stranger's download, which backs off for up to 128 ms at a time while the stream takes the cap.

**The fix.** The cap keeps room for the copy of each watched rendition, and it goes out as the edge's does. The script then passed 40 runs of 40.
Holding each generation until the standby has it was not built. That would delay every viewer by a round trip.

**The cost.** That room, if it is at most a fifth of the cap. Otherwise live viewers go first, as before.

**Tests.** `takeover_leaves_a_hole_in_hls.py`.
