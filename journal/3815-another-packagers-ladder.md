# 3815. The ladder of another packager lost a segment or two

**Found by** the author of [3787](3787-a-change-of-ladder-repeats-a-segment.md), in its own change. An HLS input moved to another packager, whose numbers were one or two behind. The export lacked 50 or 100 pictures, and did not say so.

**The causes.** The new ladder passed over the numbers that had been saved last, taking them for another rendition's copies. After an outage, its backlog too began only after the last saved number.

**The fix.** Numbers are trusted only if the new ladder keeps a playlist of the old one, at the same host and path. Otherwise the newest segment is always saved, and so is any that is dated over half its length after the last saved one.

**The cost.** Dates are good only to a segment, so such a move often repeats one: 50 pictures, in three of the test's four moves, and in a move with the numbers in step. If the new playlist has stalled, its segments seem newer than they are, and more can be repeated.

**What is left.** A ladder with the same rates or file names is taken for the same, and a restart does not know the last run's ladder. There the numbers still decide, and 50 pictures were lost with numbers one behind.
Passing over nothing after a restart was tried and undone: it repeated 50 pictures if the ladder had changed meanwhile, and named a hole that was not there on a stale playlist.
Going by the dates for a like ladder was not built. That is how a redundant pair of packagers fails over, with its numbers in step, and it would repeat segments in an export that is now right. Only the media's own timestamps can tell the two apart.

**Tests.** `another_packagers_ladder_loses_hls_input.py`, `nothing_is_passed_over_of_a_packager_that_may_be_numbered_behind`, `another_packagers_segments_are_fetched_if_they_are_newer_than_their_numbers_say`. `small_change_of_numbers_spoils_hls_input.py` shows what is left.
