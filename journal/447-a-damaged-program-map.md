# 447. A damaged program map was followed

**How it showed.** In a test, one flipped bit in a PMT lost pictures or sound that had all arrived whole.

**The cause.** Since [journal 433](433-a-new-program-map.md) every map is followed, and none had its checksum checked.

**The fix.** A PAT or PMT is ignored if its checksum is wrong and that of the one before was right. A muxer that gets every checksum wrong is therefore still read, as it was in 0.3.

**The cost.** Newcomers cannot start at a keyframe whose own tables are damaged. Two damaged tables in a row are still believed, and so is one that spans packets.

**The tests.** `a_damaged_program_map_changes_nothing` and the one after it, in `crates/media/src/tests/muxers.rs`. The tables that tests use now have true checksums.
