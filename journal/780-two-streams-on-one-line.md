# 780. Neither of two streams saw that their line was full

**How it showed.** In the check of the promises, 28 lines slow to 1.6 Mbit/s under renditions of 2, 1 and 0.5 Mbit/s. A few of their viewers lost up to 7 s, some 12 s after they had stepped down.

**The causes.** We logged every viewer's state four times a second, with real programs.

1. **A trial of the better rendition could flood the line for over 2 s.** A line counts as full when packets come too slowly and evenly spaced. But each rendition looks only at its own packets, and with
   the other's in between those are not evenly spaced. Meanwhile the one that was playing got half of what it needed. With 0.4 Mbit/s to spare, it then fell up to 5 s behind, and some stepped down again.
   [541](541-a-trial-that-sent-its-viewer-down.md) ended a trial when either found the line full, and so missed this.
2. **A viewer whose line had fallen began to carry the lowest rendition for others.** It forgets its line's capacity after 10 s so that it can try the better one, and that also let it help. Its own rendition then found the line full, and left.
3. **A viewer that was 3 s behind after a cut began a trial at once.**

**The fixes.** In its first 12 s, a second stream is given up if it gets less than its rate while the one that is playing loses packets from most parents and is 250 ms further behind than usual.
A viewer whose line has fallen helps nobody until it is back, and begins no trial while over 2 s behind.

In the simulator, with 145 such viewers over six seeds:

| A trial is given up | Furthest behind, s: median | 90th percentile | Worst | Further steps down |
|---|---|---|---|---|
| As it was | 2.3 | 4.5 | 7.3 | 13 |
| At the first interval with loss | 1.9 | 2.4 | 4.3 | 0 |
| At the second | 2.1 | 2.7 | 5.1 | 1 |
| **With loss, and 250 ms behind** | 1.9 | 2.5 | 3.1 | 0 |

Loss alone would keep every lossy line down. With real programs, the last row also ended three good trials of 19, whose first burst had held up the old rendition. So we added that the trial itself must be short, and all 19 came back.

| `make promises RUNS=ladder SEED=10` | Slowed viewers under 99%, in each run | They played together |
|---|---|---|
| Before | 3, 3, 2 | 99.39, 99.80, 99.83% |
| After | 1, 1 | 99.92, 99.92% |

**Left.** That one viewer was paused when its line slowed. It loses 2 s in its first step down, as the others do in the seconds that the check excuses: a line that falls to 0.7 of the stream skips to the next keyframe.
We tried playing the old rendition up to that keyframe, as a line with 0.85 does. The two then share the line, and `on_time` fell from 0.975 to 0.925. Looking back 1.5 or 3 s for a keyframe gave no clear gain, and about four times the stalls.

In one run of `trial_of_better_rendition_skips.py` after the fix, those who chose for themselves lost nothing. But one viewer of its control, pinned to 1 Mbit/s, lost about 3 s.
We suspect that it was carrying a second rendition when its line fell. A shorter run did not show that again, so it has not been traced.

**What it costs.** Those whose lines have fallen no longer carry the lowest rendition for others.

**Tests.** `a_trial_that_crowds_out_the_rendition_that_is_playing_is_soon_given_up` in `simulated`, and `a_line_that_has_fallen_takes_on_no_second_rendition_but_a_trial_and_not_while_behind` in the core.
What is left is `audit/cases/swarm/scenarios/step_down_skips_to_a_keyframe.toml`.
