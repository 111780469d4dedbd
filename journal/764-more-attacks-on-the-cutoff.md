# 764. More attacks on the cutoff

**A run of short scenes brought no cutoff.** The 3.5 s of waiting run down as fast as they run up. So with 3 s at twice the rate in every 6 s, the wait never ended, however far behind everyone fell.
It is now over as well once [the reckoned lag](503-a-scene-that-buffers-absorb.md) has reached 2.5 s. We found this by reading, and the test is `so_is_a_run_of_short_scenes_that_leaves_no_time_to_catch_up`.

**Liars could have healthy viewers shed.** With [a quarter of the prefixes](504-attacks-on-the-cutoff.md) they took the cutoff's patience to nothing. It is now at least 2.1 s, so a viewer that keeps up stays whatever others say.
The exception is a shortage in which a relay has been lost, since liars cannot cause that. The test is `starving_liars_in_a_quarter_of_the_prefixes_get_nobody_shed_who_keeps_up`.

At first that exception lasted as long as the shortage, which liars can keep up for ever. So one restart of a relay gave them back a patience of nothing. It now ends after 20 s, by when those who had to yield have left.
The test is `a_relay_that_was_lost_long_ago_is_of_no_use_to_liars`.

In simulated shortages that floor cost earlier viewers 0.7 points at worst, and usually nothing.

**What is left.** A viewer that is over 2.1 s behind for another reason can still be made to yield by such liars, and then be shed. We did not raise the floor, since [real shortages need a short patience](762-a-deep-scene.md).
The marked test is `nor_do_those_liars_get_anyone_shed_who_is_3_s_behind`.
