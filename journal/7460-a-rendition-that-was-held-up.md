# 7460. A rendition that was held up

**Found by** a tester's check of [stand-ins](7423-a-rendition-that-has-stopped.md), which brought it in. One of three feeds stalled for 12 s and then caught up. Its HLS players got 10 s twice.
The players of the healthy renditions got that too, and then stayed on the other's video, while listed numbers changed their segments.

**The cause.** The writer left out only one piece, and took the rest of the backlog for new video. That put the rendition 10 s ahead, and whoever lacked 6 s of another counted as stopped.

**The fix.**

- The writer leaves out every piece for which a stand-in may have been listed, and goes on where the video itself is level. A feed that stays late is dated by the clock, as after a break.
- A rendition has stopped only if its last cut is also 5 s older than the newest. Both times are signed, so the writer and its readers agree.

**The cost.** HLS has the other rendition's video for the time of the stall, and not the backlog.
A feed that stays late, or catches up at under 1.1 times its pace, still repeats the stall's video once. That is known issue 7462.

**Tests.** `a_rendition_that_was_held_up_repeats_nothing_and_goes_on_level_with_the_others` and the next, and `core/held_up_rendition_repeats_and_ousts_the_others.py`.
