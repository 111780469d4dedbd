# 2560. A clock that was once fast spoilt later edits

**Found by** the fourth outside check. Between parted servers the earlier title held, and a repeated request listed an unlisted match.

**The cause.** An edit is dated after the one that it replaces. After a date in the future, both servers gave theirs the same one, and a request's fields got different ones, which hid that it was a repeat.

**The fix.** A request has one date for all its fields. An edit also keeps what the clock said, and that decides between two whose servers had not heard of each other's.

**The tests** are `a_clock_that_was_once_fast_does_not_decide_between_later_edits` and `a_once_fast_clock_spoils_later_edits.py`.
