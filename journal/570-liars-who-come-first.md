# 570. Liars who come first lower their parents' uplinks

This bug is open.

**How it shows.** Ten viewers who report a long queue and heavy loss join a new swarm in its first 3 s, among 80 honest ones. On 3 simulated seeds of 12 the honest were served under 99% of the time. On the worst, that was 96.7%, and half of them waited over 6.8 s for a picture, where 2 s is usual.
It is why `one_prefix_in_ten_that_lies_disturbs_nobody_and_keeps_nobody_out` sits on its limit: it failed with `NUDGE=1` and with `NUDGE=2`.

**The cause.** A viewer cuts its estimate of its uplink when two thirds of its children's prefixes see a queue. The liars say that they are admitted, and ask for every parent. So they are most of the children of the first parents, while honest viewers are still queued.
In one trace an uplink of 18 Mbit/s was taken for 0.9 after 2 s, and for 0.6 after 4 s. A cut is taken back over many seconds, even once the liars are outvoted.

| Option | Against it |
|---|---|
| Ignore a queue that is longer than the time since the packet was sent | It would stop the lab's liar, which echoes the newest stamp, and no other. |
| Undo a cut when those who caused it are outvoted, and still complain | We built this one. No seed of the twelve missed, and the worst served 99.8%. But `when_every_uplink_fails_at_once_the_budget_holds_and_the_edge_carries_whom_it_can` then failed on four draws of four, and passed all four without it, so we took it out. We suspect that children who come during a real queue cannot see it, and outvote those who can. |
| Cut nothing in the first seconds after a probe | A probe can be fooled by a shaper's burst, and the cut is what corrects it. |

**Test.** `audit/cases/security/scenarios/early_liars_lower_uplinks.toml`.

## Garbled messages in a tight swarm

[Entry 80](80-liars.md) left `lie_random` at an `on_time` of 0.89 in a swarm with no upload to spare. We ran 15 such liars among 300 viewers with that entry's tight uplinks, in one region and with crashes.
Three seeds gave 0.9996 to 0.9999, and served 0.82 to 0.87, against 0.88 on one seed with no liars. That is not the same scenario, so it does not prove the fault gone.
