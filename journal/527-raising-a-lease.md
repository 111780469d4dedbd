# 527. Leases were raised too late after a still picture

**How it showed.** This is what [entry 428](428-a-still-picture-with-no-declared-rate.md) left. With no declared rate, the rate doubles on a full edge, and the newest leases are revoked. Some of those who stayed skipped all the same.

**The cause.** In the run that we traced, a viewer's lease was raised only 20 s after the rate had doubled. A raise doubles the burst too, and all of a burst must fit at once in windows that are still full of what the revoked leases allowed. A viewer that was not given more also waited 4 s to ask again.

**The fix.** A place that has been outgrown is given the higher rate with its old burst, if both do not fit. A viewer that is far behind asks again after 1 s. 

Of 24 seeds, 9 were under 99% before, the worst at 94%. With this and [a longer pipeline](526-a-distant-edge.md), 2 are, the worst at 97.5%. Most of the gain is probably the pipeline's: with that alone, 1 of 8 missed.

**The cost.** More requests from viewers who are over 4 s behind.

**Tests.** `swarm/scenarios/undeclared_still_picture_cheapens_leases.toml` in `audit/cases`, which is still a known issue.
