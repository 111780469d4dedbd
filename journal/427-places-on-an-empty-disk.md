# 427. A restart on an empty disk gave the leases to the queue

**How it showed.** A simulated origin came back in 2 s on an empty disk. The six viewers on its full edge played 60 to 70% of the run, on four seeds of four, and the queue got their leases.

**The cause.** [A new run waits for the last run's places](401-a-place-is-kept.md) only if it knows that there was one. With no log, it learnt that from the first place that was shown.
But the queue was asking already, while a holder asks only once its fetches have failed. The queue had taken everything 0.1 s before the first holder came.

**The fix.** A request says how long its viewer has waited. One that has waited over 3 s longer than the origin has been running is taken as a sign of an earlier run, too.

We did not make every run wait, since that would delay the first viewers of every new stream.

**The cost.** If a viewer on HTTP was started well before a new stream's origin, nobody gets a lease in the stream's first 4 s. Anyone can claim that, and gains no more.

**What is left.** Those who first arrive between the restart and the first such sign are still let in.

**Test.** `nor_does_a_restart_on_an_empty_disk` in `simulated`.
