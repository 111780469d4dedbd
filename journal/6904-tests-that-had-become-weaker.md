# 6904. Tests that had become weaker

The outside review of 0.7.0 listed eleven, T30 to T40. These are the ones that belong to no redesign.

| Test | Restored | Result |
|---|---|---|
| T30, `browsers_miss_sound_that_begins_between_keyframes` | The picture must move 80% of the time, not 60% | It passes, at 100% |
| T31, four tests of the rewind budget | Word for word | They pass |
| T36, late pictures as a browser wakes | None is allowed, and the planted fault is one picture again | Known issues 01 and 02 are back, with their scripts. Both show. The scripts for the bounds that hold stay too. |
| T38, options that the outside checks gave to every origin | Odd seeds, among them the default, give none | Not run yet |
| T39, `one_address_downloads_the_page_for_ever` | The old budget, as `small_budget_refuses_a_crowd_the_page` | It fails: 919 of 3,000. That is known issue 6904. |

**The audit misread a log after two takeovers** (the outside check of 0.7.0, ailing 5). A term can go back a little, and begin amid a chunk. `life_of` now reads it behind what led up to it. The change is that check's own.

**Three cases had never finished on 0.7,** on a machine with a load of over 100. They need no change. At a load of about 60, `default_retention_deletes_the_kickoff` passed in 193 s and `tab_opened_in_background_shows_old_video` in 153 s. `match_with_faults_is_not_recorded_whole` passed in 386 s.

**Two fixes of 0.7 had no test in CI:** billing a pair's viewers once, and deleting a recording that was being copied. Each now has one, which failed when its fix was taken out.

**The quality gate missed an edge's viewers being overbooked by 30%** ([4000](4000-a-gate-of-rates.md)). The edge covers for them, so nobody skips. What changes is cost and delay, where uplinks are about one stream:

| Simulated, three seeds | `wire_cost` | Median delay, s |
|---|---|---|
| Overbooked by 4%, as shipped | 1.196 to 1.197 | 1.3 to 1.6 |
| By 30% | 1.26 to 1.29 | 2.3 to 2.6 |

The row `not_overbooked` allows 1.23 and 2 s. It missed 0 runs of 48, and fails with the planted fault.
