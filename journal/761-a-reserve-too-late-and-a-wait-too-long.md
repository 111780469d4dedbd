# 761. A reserve that came too late, and a wait that was too long

The check of the promises found both of these on seed 10.

## Newcomers were let in before the reserve was there

**How it showed.** In `crowd`, 22 weak viewers were let in during a quiet passage. The busy scene that followed shed most of them, and they played 79%.

**The cause.** A quiet passage [calls for a reserve](409-a-lull.md), but it was judged by an average over 32 generations, and generations are long when the picture is still.
The picture fell quiet at 24 s, and the crowd was in by 37 s. The reserve began to grow at 38 s.

**The fix.** The rate of the last few seconds counts too. As before, only a long passage is remembered.

In two runs afterwards, 12 and 13 of the crowd were let in, and they and the earlier viewers played 100%. On four simulated seeds nobody was shed, for 13, 8, 0 and 15.

**The cost.** Fewer who upload little get in while the picture is very quiet. On those seeds `served` fell from 0.47, 0.45, 0.63 and 0.59 to 0.44, 0.42, 0.54 and 0.56.
In the first 20 s of their storms, on one seed, `rehearsal.toml` served 0.9993 and `tabs.toml` 0.9505, both before and after all of entries 760 to 764. Their rate is constant, so they never have this reserve.

**What is left.** The reserve is for at most 30% over the price. A busier scene can still shed those who were let in.

**Test.** `it_does_so_from_its_start_but_a_short_one_is_forgotten`.

## The origin waited for a dead relay

**How it showed.** In `servers`, earlier viewers played 98.4% when the second relay of three was killed.

**The cause.** A relay is counted until it has been silent for 2 s. The cutoff then waited 3.5 s more, in case the shortage should pass.

**The fix.** There is no wait if relays or viewers with 4% of the upload have just fallen silent. Now that [yielding](760-yielding-before-leaving.md) costs no place, it matters little if they come back.
The cutoff came 2.4 s after the kill.

That kept the promise in one run. With [a floor under the cutoff's patience](764-more-attacks-on-the-cutoff.md) it then broke again, at 98.1%, probably because those whom the last relay fed never fell behind.
So the floor does not apply once a relay has been lost. Earlier viewers then played 100% in three runs of three.

When the strongest fifth of the early viewers crash, the rest played 0.981, 0.975, 0.999 and 0.993 on four simulated seeds, for 0.965, 0.965, 0.997 and 0.985.
That is still a known issue. A crashed viewer is counted for up to 5 s, and on the first two seeds too little upload is left even for all the early viewers.

**Tests.** `upload_that_has_fallen_silent_is_not_waited_for_at_all`, and `once_a_relay_is_lost_and_many_lag_the_newest_yield_though_they_keep_up`.
