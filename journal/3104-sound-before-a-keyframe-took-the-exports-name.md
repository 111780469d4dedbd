# 3104. Sound before a keyframe took the export's name

Found by the seventh outside check. With RTMP and `--retain`, `match.mp4` had a second or two of sound, and the match was in `match-2.mp4`. To a pipe, the export failed. [Journal 1862](1862-a-track-that-began-late.md) had caused it.

**Cause.** Saved FLV that resumed between keyframes was taken for a stream whose picture had yet to begin.

**Fix.** Any picture shows that it has begun, and the export then starts at the next keyframe, as with MPEG-TS. Some senders do hold their pictures back until a keyframe. That sound is kept, but in a last file, so that the match is first and whole. A pipe is told that it was left out.

**Tests.** `flv_that_begins_between_keyframes_is_exported_as_one_file_from_the_next`, `sound_before_the_first_picture_neither_takes_the_matchs_name_nor_cuts_it_in_two` and `export_of_rtmp_after_a_gap_has_no_picture.py`.
