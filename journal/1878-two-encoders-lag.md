# 1878. A join of two encoders repeated or lost their lag

**Found by** the outside check of 0.5.0, on the list of what [1012](1012-joining-two-folders.md) left. A lag of 3 s repeated 76 pictures, and one of 4 s 104.

**The cause.** It changed over by the times of arrival.

**The fix.** At each change of folder the two encoders' pictures are lined up by their sizes, with the search that the origins use live. One picture and four were then repeated, as with no lag. None is, now that pictures within 15 ms count as one moment.

| Design | Judgement |
|---|---|
| Use the lag that the standby signed | Not built. It is never negative, has a margin added, and is 8 s when unknown. A viewer is better off with a skip, but an export would lose saved video. |
| **Measure it again from the saved input** | It has either sign, takes in the clocks' difference, and needs no takeover. |

**What is left.** It needs 250 pictures in common, of a scene that moves, and dates within 15 s. Otherwise the clocks decide. Each such place is named either way.

**Tests.** `two_encoders_are_lined_up_by_the_sizes_of_their_pictures`, `join_of_two_encoders_ignores_their_lag.py`, `export_of_two_encoders_repeats_their_lag.py`.
