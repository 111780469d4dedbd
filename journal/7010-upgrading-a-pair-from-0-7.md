# 7010. Two faults of upgrading a pair from 0.7

**Found by** a tester's check of d443cf2e. Neither was in a release.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| HLS players skipped 4 s as the pair was upgraded on air. | `HlsCut` had gained a field, so no cut that 0.7 had signed could be read. | That field may be absent. | `a_cut_of_release_0_7_is_read` |
| With apps of 0.7, a takeover stood still for 3.5 s. | They answer no pings, so the standby could not show that it hears. | It pings new children once a second. If none has ever answered, any word from one will do. | `a_standby_whose_children_answer_no_pings_takes_over_at_once` |
