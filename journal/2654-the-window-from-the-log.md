# 2654. With its index lost, live HLS had no window

**Found by** the outside review of 0.5.0, D4. On real processes a newcomer could play 10 s of 32, and at half-time nothing.

**The cause.** Only [the replay](1821-the-hls-replay-follows-the-log.md) was ever cut from the log.

**The fix.** The first newcomer has the storyline cut, up to the oldest piece that is listed. That past is numbered backwards, under a new edition's name, so no player's numbers change.

**The cost.** The window is read once. Whoever joins before that is done, after waiting a second, gets the short window.

**Tests.** `a_past_that_is_listed_again_reaches_newcomers_and_changes_nothing_for_the_others`, `lost_index_costs_the_window_and_the_languages.py`.
