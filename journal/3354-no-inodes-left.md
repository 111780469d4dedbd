# 3354. A disk with no inodes left stopped the origin

**Found by** the seventh outside check. When another program used up the inodes, the origin said again and again that recording had resumed, and then exited at a new segment.

**The cause.** Both the measure of the disk and the reserve counted only bytes.

**The fix.** Few inodes count as little room, so all the rules for [a filling disk](1011-a-disk-that-fills.md) apply. A count of none is believed only if a file really cannot be made.
The origin keeps 16 empty files, and deletes them when the log finds no room. Files with no name would each hold a descriptor, of which a server with many matches has few to spare.

**The cost.** Each data folder has those files, in `log.spare`.

**Tests.** `so_does_one_whose_inodes_it_uses_up`, `lack_of_inodes_stops_the_origin.py`.
