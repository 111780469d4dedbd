# 1794. A ladder resumed a capture too early

Found by the outside check of 0.5.0, ingest 10. After journal 1785 it still repeated 75 pictures.

**Cause.** The first ffmpeg counted from the first keyframe, and the resumed file from its first packet. A file's ladder also kept the repeat that pushes a slide through x264, so its first picture came twice.

**Fix.** Both count from the first keyframe, and those repeats are taken out as they are for live input.

**Test.** `a_capture_that_begins_between_keyframes_is_resumed_by_what_has_been_played`, `a_ladder_gives_each_picture_of_a_file_once` and `ladder_resumes_a_ts_file_in_the_wrong_place.py`.

**Cost.** None is known.
