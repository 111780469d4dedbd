# 645. An expired relay was believed on a free stream

**How it showed,** on simulated time. Viewers of a free stream took a parent for a relay, and booked more from it, on a pass that had run out a year before.

**The cause.** [They did not know the date](318-an-expired-relay.md). The signed time has it only on a paid stream, which is how viewers tell the two apart.

**The fix.** An epoch's count is the Unix time at which it began, and the signed time has both that and the time since. So viewers add the two. If that is out by over 5 s, as after a wrong clock, the origin adds the date in a field of its own.
A viewer judges no relay's proof before it has the time.

**What it cost.** Usually no bytes. A relay is believed up to a second later by a viewer that hears its proof before the time.

**What is left.** An origin of 0.3 does not say whether its count is the date, so its viewers do not use it. A child that has believed a relay does so until that connection ends.

**Tests.** `a_relays_pass_that_ran_out_a_year_ago_makes_no_relay_on_a_free_stream`, and `a_relay_is_believed_on_a_free_stream_whose_epochs_count_is_a_year_ahead`, in `hostile`.
