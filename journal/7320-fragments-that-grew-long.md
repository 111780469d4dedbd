# 7320. Fragments that grew long passed for fresh

**Found by** a tester's check of [7309](7309-feeds-that-only-seem-late.md). A pipe's fragments of MP4 went from 2 s to 15 s, as keyframes do in a calm scene. `watch` played 372 pictures that were over 8 s old, and reported a delay of 3.8 s when the truth was 15.9 s. Release 0.7.0 skipped them.

**The cause.** Every fragment's length was excused, as a delay that the muxer had had from its start. This one had not.

**The fix.** A fragment is excused no more than its writer's first was. Whatever it is longer by counts towards its age.

**The cost.** If the first fragment is short, later ones of over 6 s are only recorded, as in 0.7.0.

**Tests.** `a_fragments_length_is_excused_only_as_far_as_its_writers_first_was_as_long`, and `fragments_that_grow_pass_for_fresh.py`.
