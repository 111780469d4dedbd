# 3660. A join of two encoders trusted a wrong clock

Listed in [journal 3103](3103-a-join-took-a-replay-for-the-same-moment.md)'s known issue, which said that the export always warns. It did not. With the standby's clock 50 s slow, the last 19 s of a match were left out, with no word and status 0.

**Cause.** Whatever one folder had while the other's dates went on was taken for a copy. Evidence was asked for only where the join changed folder.

**Fix.** After the join, each group that was left out must lie within video that was kept, by a lag that sizes or decoding have shown (`unmatched.rs`). If some does not, sizes are searched at any distance (`far_lag.rs`). A lag is believed if it is the only one at which most of the overlap fits, and the join is then made again. What is still unmatched goes in a file of its own.

| Where unmatched video goes | Judgement |
|---|---|
| Into the match's file | Not built. With no ffmpeg, right clocks would give the whole match twice. |
| Nowhere, with a note | It is still lost once the folder is deleted. Only a pipe does this, and exits with 1. |
| **A file of its own** | The match's file is never worse than before. |

**Tests.** `two_encoders_are_joined_with_no_loss_though_one_clock_is_a_minute_slow`, the two after it, and `join_of_two_encoders_trusts_a_wrong_clock.py`, which lost 350 and 465 pictures and now loses none.

**Cost.** Where sizes show nothing, up to three more excerpts are decoded for each two stretches that overlap. With no ffmpeg, the second file may be as large as the match.
