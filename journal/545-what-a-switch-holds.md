# 545. Video held for a change of rendition could be repeated, or late

Both faults break promise 2. They were found by reading, and the first then also showed in a simulated swarm of the soak, seed 2003241.

**Repeated.** After a step down, an app plays [what it had in hand](540-a-step-down-that-froze.md) of the old rendition. That ends before the keyframe at which the new one is meant to begin.
But the new one can begin earlier: after a second step down, or when the clock was read over a full line. Its keyframe was checked against what had been played, and only then was the rest of the old video put before it.
So up to two seconds came twice. Now the keyframe is checked again after that video.

**Late.** During a switch, the new rendition's plays are held until the old one reaches a keyframe. Each bears a deadline by the viewer's clock. If a virtual machine stood still then, the viewer
dropped its reading of the origin's time, but not those plays, and played them 10 s late in the test. The video kept from a step down was dropped only if the wall clock showed the loss, and not if the origin's answer or a manifest did.
Now the clock notes every loss that it learns of, and the viewer drops both in one place.

**What it costs.** In the first case the viewer waits for the next keyframe.

**Tests.** `a_new_rendition_that_starts_within_what_was_kept_repeats_none_of_it` and `an_answer_that_shows_that_our_clock_stood_still_is_reported_once` in the core,
and `a_machine_that_stands_still_during_a_switch_plays_nothing_late_of_the_new_rendition` in `hostile`.
