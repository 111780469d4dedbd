# 1800. The last pictures of a UDP sender were never sent

Found by five older cases of `--ladder`, such as `ladder_damages_a_paused_picture.py`. Their last 9 to 13 pictures, or their last sound, were missing from the log. Journal 1783 had caused it.

**Cause.** Silence no longer ended the session, so nothing closed the input of ffmpeg or the packager.

**Fix.** A silence closes those, and the next datagram starts others. The clock and the saved input go on.

**Test.** `a_ladder_puts_out_the_last_pictures_of_a_udp_sender_that_has_fallen_silent`.

**Cost.** After a silence the log resumes at a keyframe, as in 0.5.0. The saved input has the rest.
