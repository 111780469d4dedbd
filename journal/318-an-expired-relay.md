# 318. An expired relay was believed

**How it showed.** On a paid stream, seven viewers took a parent for a relay by a pass that had run out a year before. That gains it thick bookings, and no video.

**The cause.** A viewer never checked the expiry of a relay's pass, since on a free stream it does not know the date.

**The fix.** On a paid stream it does know, and ignores a proof that has expired. That costs nothing. On a free stream such a relay is still believed.

**Test.** `a_relays_pass_that_ran_out_a_year_ago_makes_no_relay_on_a_paid_stream`, in `hostile`.
