# 1977. An origin that served the replay ended the next broadcast

**Found by** the third outside check. Entry 1829 had brought it in for standbys. When the first origin went on air again and then restarted, nginx asked the standby, and HLS players were told that the match was over.

**The cause.** An origin that has ended no longer hears the other, and says "over" for good.

**The fix.** It asks the other's `/status` every second, and exits with an error after ten answers of "live" in a row. Started again, it stands by.

**What stays.** It still says "over" for those ten seconds, and for good if it cannot reach the other.

**The tests** are `next_broadcast.rs` and `standby_ends_the_next_broadcast.py`.
