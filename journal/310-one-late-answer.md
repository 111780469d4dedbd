# 310. One late answer stalled every later pull

**How it showed.** When the audit split its audience, one app now and then waited over 5 s for a single generation, while its parents went on sending.
On simulated time, with the audit's order of faults, three seeds stall for 3.5, 4.4 and 5.1 s. Without the pause of the origin that comes first, they stall for 0.24 s.

A parent could also do it on purpose. It sat on one pull for 12 s, and from then on claimed each generation early and answered nothing.
Beside one such parent, 29 viewers skipped 1,448 generations in a minute, and played 10,015.

**The cause.** Any answer counted as a round trip, however late, and a pull's timeout follows the round trip. A paused origin answers its waiting pulls when it wakes.
It is then the passive one, so no later sample corrects the estimate. When it took over again, one lost pull was waited for for 5.6 s, and nobody else was asked meanwhile.

**The fix.** No sample counts for more than a second, and no bound is longer (`viewer/parents/rtt.rs`). That covers requests for manifests and checksums too.

**What it costs.** Behind a queue of over a second, a pull is repeated although its answer is on the way. We have not measured that.

**Tests.** `one_answer_that_was_five_seconds_late_does_not_put_off_the_repeat_of_a_lost_pull`, and in `hostile`,
`an_origin_that_was_once_paused_stalls_nobody_when_it_takes_over_at_a_split` and `a_parent_that_once_answers_late_cannot_make_its_children_skip`.
