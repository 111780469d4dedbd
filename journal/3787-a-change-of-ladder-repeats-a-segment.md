# 3787. A change of an HLS ladder repeated a segment in the export

**Found by** the ninth outside check. When the best rendition was withdrawn, the export had 50 pictures twice, once from each rendition. That came with [saving the segments](3640-an-hls-input-is-saved.md). A restart on a stale low-latency playlist repeated 124, about as many as before.

**The causes.** The new ladder began at its newest segment, whose number had been saved already with other bytes.
The restarted origin's first label noted a stale part as missing. That has no digest, so `export` did not know it, and began a new take.

**The fix.** A new ladder passes over the number that was saved last, and the one before it, if its playlist reaches back to before that was listed. A packager that has started again lists nothing so old, so its segments are kept.
`export` knows a missing entry by its number and name.

**The cost.** Another packager's ladder, with numbers one or two behind, at first [lost that many segments](3815-another-packagers-ladder.md).

**Tests.** `change_of_ladder_repeats_hls_input.py`, `a_new_ladder_does_not_save_again_what_was_saved_of_another_rendition`, `a_run_that_begins_by_noting_what_a_stale_playlist_lists_repeats_none_of_it`.
