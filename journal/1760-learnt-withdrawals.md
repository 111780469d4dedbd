# 1760. An origin that could not save a withdrawal could not start

**Found by** the third outside check. Entry 1750 had brought it in.

**The cause.** It appended what it learnt from the other origin to the operator's file, which root had made, and took the failure for an unreadable list.

**The fix.** It keeps them in `withdrawn-trackers.learnt`, so each file has one writer. A failed write is tried again.

**The tests** are `withdrawals.rs` and `shared_withdrawal_bars_a_restart.py`.
