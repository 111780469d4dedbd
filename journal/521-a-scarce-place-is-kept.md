# 521. Viewers behind symmetric NATs lost their places in a short cut

**How it showed.** A viewer that was cut off for 7 s was told that it had no path when its line came back, and often waited for the rest of the match.

**The cause.** Its announcement ran out after 5 s, and its room went to the queue. It came back lagging, as any viewer does after a cut, and a lagging viewer of an overloaded class was sent away at once.

**The fix.** A tracker goes on counting the demand of such a viewer for 12 s after its announcement has run out. A current viewer is sent away only if it goes on starving,
for one second for each doubling of its age: 3 s if it came 8 s ago, and 10 s after a quarter of an hour. So in a real shortage the newest go first.

On 12 seeds of `strict_nat_after_a_cut.toml` that group played 0.870, and 9 runs were under 99%. With this and [the reserve](520-a-reserve-on-scarce-paths.md), it played 0.996. One run played 0.965: a viewer that had been cut off several times was left with 16 lanes from three parents.

**The cost.** The room of such a viewer that leaves lies idle for 12 s longer. When their parents go for good, it takes some seconds longer to send enough of them away. A viewer's age is its own word.

**Tests.** `and_keep_their_places_through_a_short_cut` in `simulated`, and `promises/strict_nat_loses_its_place.py`.
