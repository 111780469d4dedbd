# 3156. A playlist's first number could fall by two

**Found by** reading, after that had been seen once on real programs. We have not made it happen on those again, so this may not have been the cause.

**The cause.** A player joins just after [a jump](2651-placeholders-after-a-jump.md), and has two segments. [The past is then listed again](2654-the-window-from-the-log.md), which renames the edition. The player was now taken for one from before the jump, and given two placeholders ahead of its first segment.

**The fix.** One who joined under the jump's own edition gets none.

**Test.** `a_past_that_is_listed_again_brings_no_placeholders_to_one_who_joined_after_the_jump`.
