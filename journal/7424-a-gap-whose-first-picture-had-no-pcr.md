# 7424. A gap whose first picture had no PCR

**Found by** a tester's check of d443cf2e. After a gap in a feed of MPEG-TS, hls.js stood still for 37 s or more, on every second return.

**The cause.** Breaks were found by the PCR alone, which ffmpeg writes with every second picture. So the first picture after the gap could end the segment from before it, 15 s after its neighbour.

**The fix.** A leap in the timestamps on the clock's PID is a break too, and the PCR that follows is then not a second one.

**Sound had the same fault,** as the same tester found. If some came before the first picture, VLC waited for its timestamp, and so for the gap's length again. So a leap of the sound away from the picture is a break as well.

**Tests.** `a_gap_is_found_at_its_first_picture_though_that_has_no_pcr_and_only_there`, `sound_that_comes_first_after_a_gap_is_the_break_but_a_gap_in_sound_alone_is_none`, `clients/gap_in_the_feed_freezes_hls_js.mjs` and `clients/gap_in_the_feed_costs_vlc_twice.mjs`.
