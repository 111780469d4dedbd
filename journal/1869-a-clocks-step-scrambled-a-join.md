# 1869. One step of a clock scrambled a join

**Found by** the outside check of 0.5.0, recording 10. It gave pictures `0-400 600-1350 600-1121`.

**The cause.** One offset was found for a whole folder.

**The fix.** What lies between the shared keyframes is searched again, at any distance, if a session has begun there. That session is then moved, with all that follows it.

**A wrong guess.** At first only sessions with no shared keyframe yet were moved. Seed 31 of the model, in which both clocks step, then had six groups twice.
We then searched again only beyond 10 s, which seed 9464 showed to miss groups that undoing a step had brought near. The model now passes 100,000 seeds, of which `make test` runs 401.

**What cannot be told.** A rehearsal of the same file, which ends before the point at which its origin joined the match, leaves the same two folders as a step does. Those pictures are exported once.

**Tests.** The seeded model in `recording/join/model.rs`, `join_scrambles_the_match_after_a_clock_step.py`.
