# 3785. Some holes in an HLS input were missed, and some were made up

**Found by** the ninth outside check.

**Missed.** A hole was known only by a leap in the sequence numbers. There is none if a packager starts again from 0 in an outage (150 pictures), or if the rest of a half-saved segment leaves the playlist (26).

**Made up.** Parts that were noted as missing were not cleared by their whole segment, which has another name. Numbers that leap with nothing lost also counted as a hole.

**The fix.** A label says which part it is, and a whole segment clears its parts. A part that is not known to end its segment leaves a hole when that segment has gone.
Where the numbers go back, or leap 100 further than the time allows, the dates decide: there is a hole if over a segment and a second is unaccounted for, unless the playlist begins at 0 or 1.

The first version let any entry with a missing one's number make up for it within a minute, which hid a hole if a young packager started again. It is now 12 s.
A playlist that counts from 0 or 1, and is all newer than the recording, is taken for a new one even if it has caught up with the old numbers.

**The limit.** Dates are good only to a segment, so one that is lost just as the numbers change may go unnamed. A smaller leap always counts as a hole.

**Tests.** `holes_in_hls_input_are_misjudged.py`, and those in `backlog.rs` and `saved_tests.rs`.
