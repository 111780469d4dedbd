# 7001. Giving way forgot the log

**Found by** the outside check of 0.7.0: core 9, and limits 4 and 5. A link between the origins that flapped cost viewers up to 4.9 s. Two pauses of a survivor cost 9.1 s, and a pair that stalled played 92 to 99%, where a lone origin played all.

**Causes.** The drawn comparison showed the third and fourth.

| Cause | Now |
|---|---|
| An origin that woke with a keyframe waiting gave way, in case the other had taken over. | That guess is deleted. |
| Giving way forgot the log's end, so the next takeover began an epoch. | It keeps that, and the feed that it has signed in the last 5 s. |
| A generation that was open during a standstill was cut as if the feed had paused. The two branches then differed, and viewers skipped to a keyframe. | A standstill is no pause. |
| A viewer on HTTP had followed a term that lost. It refused the winner's parent as void, and fetched that object again until it was too late, 7 s on. | It fetches ahead until a manifest of the winner's term places the parent. |
| With all that fixed, real viewers still lost up to 9 s when the leader changed at each of ten outages, 2.2 s apart. | For 15 s after an outage that both origins have lived through, a silence must last 1.5 s, and viewers' word counts. |

**Tests.** `a_link_that_comes_and_goes_changes_the_leader_once`, `no_drawn_takeover_costs_more_than_having_no_standby_*`, `paused_survivor_gives_way_to_a_dead_standby.py`, `stalling_pair_skips_where_a_lone_origin_does_not.py` and `flapping_link_between_origins_makes_everyone_skip.py`.

**Cost.** The leader holds 5 s of its feed in memory, as the standby does. A death within 15 s of such an outage is made good after 1.5 s, and not 0.12.
