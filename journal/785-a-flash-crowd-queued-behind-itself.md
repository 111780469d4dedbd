# 785. A flash crowd queued behind itself

The fix of [782](782-a-crowd-took-the-cap.md) caused this. All figures are simulated.

**How it showed.** A hundred viewers came to a ladder within 4 s. There was room for all, but the median wait for a picture rose from 2.7 to 11.1 s. Nobody's quality was the better for it.

**The cause.** Admission doubts a viewer's uplink for its first 6 s. So a best rendition that has just filled seems to lack much of the cap, and the rest of the same crowd was kept out of the lower ones for its sake.

**The fix.** While most of a swarm's viewers are that new, it has no first call on the cap.

| | The flash crowd's median wait, s | A weak crowd over 18 s: `served` | Early viewers' `quality` beside a later crowd |
|---|---|---|---|
| Before 782 | 2.7 | 0.97 | 0.954 |
| With it | 11.1 | 0.84 | 0.978 |
| Counting on the cap with no doubt of new uplinks | 2.9 | 0.88 | 0.970 |
| In proportion to the viewers who are not new | 2.7 | 0.94 | 0.969 |
| **Only if most are not new** | 2.7 | 0.89 | 0.974 |

The first two columns are of six seeds. The last is `crowd_lowers_the_rendition.toml`, on eight seeds with three draws each. With no crowd it is 0.985 for the second row, and 0.978 for the last.

**What it costs.** Even with no later crowd, the first viewers of a broadcast get 0.007 less quality. And those who are watching lose the protection for the seconds in which newcomers to their own rendition outnumber them.

**Left.** A later crowd still costs early viewers 0.004 of their quality on average, and 0.026 in the worst of those 24 runs.
And a weak crowd that comes over 18 s still waits for its own first members: it is served 0.89 of the time, for 0.006 more quality.

**Tests.** `a_flash_crowd_that_the_ladder_has_room_for_is_not_queued`, in `simulated`.

The scenario above used to expect a quality of 0.96 on one seed, where even with no crowd it is about 0.93. So no fix could have passed it.
`audit/cases/swarm/crowd_lowers_the_rendition.py` now runs it on eight seeds, with and without the crowd, and allows each a cost of 0.01. With the usual draws one seed only just exceeds that, so it is listed as showing the bug on some runs.
