# 649. Jumping the queue, which is not fixed

**How it shows.** In a full swarm, a newcomer that says it was admitted before is named parents, where an honest one is queued.

**The cause.** Trackers share nothing and keep nothing through a restart. A viewer that another tracker has let in, or that comes back after a cut, has only its word.

**Why we did not change it.** That word is one of three ways in. On simulated time, at the same full tracker, a newcomer that never said it was admitted was named 16 parents:

- when it claimed 100 lanes of upload;
- and when it announced itself first, and asked afterwards.

To doubt only the first claim would make the marked test pass, and stop nobody. A receipt of admission would close two of the ways, if every tracker had a key that the others trust, and viewers of 0.3 were no longer believed.
The claim of upload would remain, since a viewer can show its upload only once it has the stream, and one that is found out can come back from another port. [Entry 803](803-fixes-that-did-more-harm.md#jumping-the-queue) has a trial.

**Test.** `a_newcomer_cannot_jump_the_queue_by_saying_that_it_was_admitted` is expected to fail.
