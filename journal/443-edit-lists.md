# 443. Edit lists were ignored

**How it showed.** Fragmented MP4 whose edit list began the sound 1 s late came out as MPEG-TS with the sound 1,058 ms early throughout.

**The cause.** Nothing read `elst`.

**The fix.** Each track's leading empty edits and its first start are read. In MPEG-TS the picture keeps its own times, and the sound is moved by the difference between the two tracks' edits.
A browser is still given the edit list itself, and what it makes of that was not measured.

**The cost.** None was seen.

**The tests.** `an_edit_list_moves_the_sound_in_mpeg_ts`, and `audit/cases/media/edit_list_is_ignored.py`.
