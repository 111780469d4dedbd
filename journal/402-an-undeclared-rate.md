# 402. A rate that nobody declared

**How it showed.** With no `--bitrate`, 80 viewers who were short of upload joined in a stream's first seconds. In 10 simulated runs of 24 they starved, and up to 47 were shed.

**The cause.** Lanes were priced at the young mean plus up to three deviations. A quiet opening made that low, so too many were let in. The first busy scene then made it leap, and every uplink shrank at once.

**The fix.** Doubt about the rate is a reserve, and no longer a part of the price. A declared and a measured rate now get the same headroom, of at most 5%.
With nothing declared, admission keeps room for 80% more at first, which fades over a minute. Leases keep the same.
The measured rate is the highest mean of a minute that there has been, forgotten by a tenth in ten minutes, so a still picture does not lower it.

**The cost.** More queue in the first minute. Over 23 simulated seeds of that swarm, with no faults, `served` was 0.66.

**What is left.** In one of those 23 the swarm played 94.7%, and 18 were shed. A long busy scene came after the reserve had faded, and nobody was queued until all had skipped. That is another bug, which a declared rate has too.

**Tests.** `a_swarm_that_fills_before_the_rate_is_known_neither_starves_nor_sheds` in `simulated`, `a_still_picture_does_not_lower_a_price_that_was_measured`, and `record/undeclared_bitrate_sheds_viewers.py`.
