# 570. Liars who come first lower their parents' uplinks

This bug is fixed in part.

**How it showed.** Ten viewers who report a long queue and heavy loss join a new swarm in its first 3 s, among 80 honest ones. On 3 simulated seeds of 12 the honest were served under 99% of the time. On the worst, that was 96.7%, and half of them waited over 6.8 s for a picture, where 2 s is usual.
It is why `one_prefix_in_ten_that_lies_disturbs_nobody_and_keeps_nobody_out` sat on its limit: it failed with `NUDGE=1` and with `NUDGE=2`.

**The cause.** A viewer cuts its estimate of its uplink when two thirds of its children's prefixes see a queue. The liars say that they are admitted, and ask for every parent. So they are most of the children of the first parents, while honest viewers are still queued.
In one trace an uplink of 18 Mbit/s was taken for 0.9 after 2 s, and for 0.6 after 4 s. A cut was taken back over many seconds, even once the liars were outvoted.

**The fix.** A child that comes during a queue cannot see it, but its round trip still includes it. So no queue of ours is longer than the round trips of the children who see none.
The estimator remembers who saw a queue at its last cut. If over two thirds of them go on reporting a longer one than that for 0.3 s, while the vote says that the line is clear, it goes at once to 85% of its highest estimate. Slow recovery would have ended there.

None of the twelve seeds then missed. The worst served 99.8%, and the longest wait was 7.7 s, where it had been 12.7. Nor did any seed miss when every uplink failed at once.

**What it cost.** Nothing that we could measure.

**What is left.** Liars are believed for as long as they are two thirds of a viewer's children. Those who claim a short queue, or stop lying once they are outvoted, leave it to recover slowly. A real fall of the line looks the same.

| Other options | Why not |
|---|---|
| Ignore a queue that is longer than the time since the packet was sent | It would stop the lab's liar, which echoes the newest stamp, and no other. |
| Undo a cut when those who caused it are outvoted, and still complain | We built this first. No seed of the twelve missed, and the worst served 99.8%. But `when_every_uplink_fails_at_once_the_budget_holds_and_the_edge_carries_whom_it_can` then failed on four draws of four, and passed all four without it, so we took it out. We suspect that children who come during a real queue cannot see it, and outvote those who can. |
| Cut nothing in the first seconds after a probe | A probe can be fooled by a shaper's burst, and the cut is what corrects it. |

**Tests.** `a_cut_is_taken_back_once_others_round_trips_show_that_its_queue_was_not_ours`, the marked test after it, and `audit/cases/security/scenarios/early_liars_lower_uplinks.toml`.

## Garbled messages in a tight swarm

[Entry 80](80-liars.md) left `lie_random` at an `on_time` of 0.89 in a swarm with no upload to spare. We ran 15 such liars among 300 viewers with that entry's tight uplinks, in one region and with crashes.
Three seeds gave 0.9996 to 0.9999, and served 0.82 to 0.87, against 0.88 on one seed with no liars. That is not the same scenario, so it does not prove the fault gone.
