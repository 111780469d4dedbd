# 3452. Another match's demand revoked places at trackers

**Found by** following a lead of the seventh outside check: on a full edge under `serve`, televisions were without their places for 30 to 70 s after takeovers.

We took the takeover for the cause, and were wrong. A pair had three matches, 21 televisions and a budget of 16 Mbit/s. Three takeovers in two runs lost nobody. In a third run, with trackers, 8 of 16 were told `full` in mid-play *before* any fault, once latecomers had begun to wait. In a run with no fault at all, 10 of 16 were, and had not got back 70 s later.

**Causes.**

- Beside trackers, any fall in a match's part of the budget was taken for the operator's lowering it. Places were then cut to 92% of the part. But the part falls to just what leaves places that 92%, so the least rise or rounding revoked some.
- What a match asked for those who wait was scaled by its part over the origin's own share. Beside trackers that share is one place or less, so one who waited took all that other matches had spare.
- A television that had lost its place [did not count as waiting](3450-a-refused-hls-player-waits.md).

**Fix.** Only a fall in the whole budget cuts places to 92%, as at a lone origin. The scale is now by what all of the match's servers can grant.

**Tests.** `no_place_at_a_tracker_is_revoked_when_other_matches_take_all_that_is_not_in_use`, and `a_match_with_trackers_asks_for_no_more_of_the_edge_for_one_who_waits_than_one_without`.

In `core/latecomers_oust_another_matchs_televisions.py`, 11 of 17 were refused before, and none of 18 after. None of 18 was in two runs with a takeover.

`scripts/paired.py` compared entries 3450 to 3452 together, on three seeds from 605055458. No figure changed in `crowd_steps_down_too_late`, `latecomers_wait_beside_idle_upload` or `offices_lose_a_tracker_and_the_origin`. No other set was judged.
