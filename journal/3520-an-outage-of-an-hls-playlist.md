# 3520. An outage of an HLS playlist leaves a hole in the recording

Found by the eighth outside check, and fixed by [saving the segments](3640-an-hls-input-is-saved.md). A playlist of 2 s segments answered 503 for 5 s or 9 s, and one of 6 s segments for 7 s. The exports lacked 50, 150 and 150 pictures that were still listed afterwards, and said nothing of them.

**Cause.** `Cursor::advance` passes over any entry with more than 2 s after it, so that viewers get the newest in time. But the log was the only recording of an HLS input, and nothing in it marks the skip.

**Why the limit stays.** Raising it was judged from the code, and not tried. The backlog would be broadcast ahead of the segment that players need. It would also spend the track's `Allowance`, which holds two target durations at three times the stated rate, so a long one would get the newest segment refused. So such segments are saved, and not broadcast.

**Test.** `playlist_outage_leaves_an_untold_hole.py`.
