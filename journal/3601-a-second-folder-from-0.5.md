# 3601. A second folder from 0.5

**Found by** the ninth outside check. 0.5.0 was started once on a newer data folder. After that a match's replay was gone, and a confirmed deletion left its video.

**Cause.** 0.5.0 makes a folder called by the stream's id. Any such folder was preferred to the one called by its name.

**Fix.** One with no log is passed over, and a deletion takes both. If 0.5.0 has recorded there, it stays the stream's folder, and `export` needs both. The changelog says how to avoid that.

**Test.** `a_second_folder_made_by_release_0_5_neither_hides_a_recording_nor_shields_it`. The finder's script, which runs the real 0.5.0, failed before and passes now. The fix costs a look at one or two more paths.
