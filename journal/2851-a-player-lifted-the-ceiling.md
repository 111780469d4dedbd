# 2851. A local HLS player lifted an app's ceiling on the rate

**Found by** the fourth outside check. With a ceiling of 300 kbit/s, a player that kept to the middle variant made the library fetch twice that.

**The cause.** The player's choice became a pin, and a pin ignores the ceiling.

**The fix.** A player's choice counts only if it is within the ceiling. Every variant is still listed: they all have the same segments, and a player reads that list only once, while the ceiling may change.

**The tests** are `a_player_may_choose_below_the_ceiling_…` and `local_player_lifts_an_apps_ceiling.py`.
