# 1871. A rehearsal was mixed into the match

**Found by** the outside check of 0.5.0, recording 14. It gave pictures `0-299 0-753 0-267 550-999`.

**The cause.** Equal pictures with equal timestamps were paired at any distance, and the nearest was sought from one side only.

**The fix.** A pair must be within 10 s, and each must be the other's nearest.

**Tests.** The seeded model in `recording/join/model.rs`, `join_mixes_a_rehearsal_into_the_match.py`.
