# 823. A ladder and a picture that stops

[Sound goes on over a still picture](442-sound-with-no-picture.md), but that had not been tried with `--ladder`. ffmpeg holds the last few pictures until more come, so they come out after all the sound over the still.

**Two seconds of silence.** After a still of 4 s, the sound had a gap of 1.98 s, and everything later was that much behind.
The packager says that the last picture before a still lasts 2 s. The held pictures were due within that time, so viewers took them for a jump backwards, and closed it.
A picture that begins while the last is still said to last is now no jump, if the sound goes on. The test is `pictures_that_a_ladder_held_through_a_still_leave_no_gap_in_the_sound`.

**Sound lost from the recording.** After a still of 14 s, 1,369 of 1,408 frames were recorded. A step of over 10 s between pictures replaced ffmpeg, and the packager dropped sound that was that far from the held pictures.
Time in which the input went on now does not count as a step, and sound that follows on from the last chunk is kept. 1,407 were then recorded.
The tests are the one above and `a_transcoder_is_not_replaced_for_a_long_still_through_which_the_input_goes_on`.

**Pictures lost after a pause.** If all input paused for over 3 s just after program tables, the next picture had their date. It was dropped as a backlog, with all up to the next keyframe: 226 of 274 came out.
A backlog is now judged by the read that completed a piece. The piece keeps its old date, so nothing old is played as new. The test is `a_pause_just_after_program_tables_costs_a_ladder_no_picture`.
It dates its own reads. With a real pipe it failed on a crowded machine, where an origin that is held up rightly dates what follows early.

**The cost.** None was measured. Viewers from 0.3 still insert the 2 s.

## What is left

The sound over a still is dated by the last picture that came out, so after about 6 s viewers skip it as late. With a still of 9 s a viewer played 1,253 of 1,408 frames, and with 14 s, 1,018.

Dating that sound by its own arrival was tried, and gave 1,385 for 9 s. But the held pictures are then much older than the sound before them, and each way of dealing with that is worse than a skip.

| The held pictures | Result |
|---|---|
| Keep their date, in a generation of their own | Tried. Viewers, relays and edges rely on dates that rise. After 14 s a viewer's delay went from 3.5 s to 7.3 s. |
| Take the sound's date | Old video is played as new. |
| Are dropped | The recording loses them, and loses every one of a slide show. |

Not tried: ending ffmpeg as a still begins, so that it gives them up in time. Another would have to take over at whatever picture came next, which needs all the input since the keyframe.
`audit/cases/media/ladder_skips_sound_over_a_dropout.py` shows it.
