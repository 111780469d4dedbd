# 2800. A chosen quality after a break

**Found by** the fourth outside check. After half-time, 5 of 8 apps played 3 Mbit/s though their owners had chosen less.

**Cause.** Renditions end a break one by one. As soon as the first had, the rest were a whole break behind it, and were announced as stopped. After a restart, so was any that had no rate yet.

**Fix.** A pause that all share counts for at most 0.5 s. No rates are announced while a rendition is still starting.

**Tests.** The two `a_chosen_quality_is_kept_after` tests in `hostile`. They have not been run without the fix. `core/chosen_quality_is_left_after_a_break.py`, which showed the bug on real programs, now passes.
`scripts/paired.py` compared this and [2801](2801-a-trial-of-a-relay.md) together with the code before them, on 8 seeds from 992649068, and found no set worse.
