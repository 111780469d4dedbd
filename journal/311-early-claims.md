# 311. One parent cancelled all the others' pushes

**How it showed.** A parent claimed to have generations that were yet to be made, and sent a 16-byte scrap of each. Its children then lived on pulls.
With uplinks of 1.7 times the stream, they skipped 116 generations in a minute, against none beside an honest parent.

**The cause.** The timer for a generation's pushes began when any parent first spoke of it. So it ran out before the generation existed,
and the child told its honest parents not to push it.

**The fix.** Only a manifest proves that a generation has been made. Pushes are not cancelled without one, and the timer starts again when the newest one comes,
unless packets of that generation have come already. Whoever sends such packets too early has forged them, and is found when the generation fails its hash.

**What it costs.** A child that has lost a manifest cancels overdue pushes only once it has pulled that.

**Test.** `a_parent_that_claims_generations_early_cannot_cancel_the_pushes_of_others`, in `hostile`.
