# 2801. A trial of a relay

**Left by** [2307](2307-a-relay-out-of-reach.md). A relay out of reach counted in full again every 3 minutes, so the whole queue was let in.

**Fix.** Only enough of it counts to let in a newcomer or two, who will book it if they can. If many lag meanwhile, the trial ends at once.

**Test.** `trying_a_relay_that_is_still_out_of_reach_stops_none_of_the_earliest_viewers`, in `hostile`. It has not been run without the fix. `core/unreachable_relay_is_counted_for_ever.py` still passes on real programs.
