# 2555. After its rehearsal was moved away, a match could not be exported

**Found by** the fourth outside check. Release 0.5.0 has it too.

**The cause.** A stream's thread gave its folder a key and a link only as it started. The log then made a bare folder in the place of the one that had gone.

**The fix.** A stream whose `link` has gone is started again at once, in a whole new folder, and the log says so. A folder that is a link to a disk which is not mounted fails the stream, where a second folder used to hide it for good.

The fifth outside check found that the recorder, as it closed, took the name for a bare folder first. The key and the link are now written before the stream is stopped (`moved_folder_leaves_a_stub_under_its_name.py`).

**The cost.** Encoders that are connected at that moment are hung up on.

**The tests** are `a_match_whose_folder_is_moved_away_gets_a_whole_new_one` and `match_after_a_moved_rehearsal_cannot_be_exported.py`.
