# 4000. A gate of rates

**The problem.** Any change to the core alters every random draw. That alone turned 3 to 8 simulated tests red (known issue 88), so a red test said little, and invited a hunt for a draw that passed.
A green one said little too. [Twelve seeds with two misses](194-rates-not-certainties.md) pass a miss rate of 25% a third of the time. Most tests had one draw, and three expected one draw to fail.

## The design

Safety is asserted on every run, in one place. Every limit on quality is a row of `quality.toml`, with the rate at which 0.6.0 misses it, a rate that is accepted and a rate that is caught.
Wald's sequential test judges each row, with 0.01% of false alarms and 5% of escapes. A unit test works out both errors exactly for every row. The table has 200 rows over 151 scenarios.

| Option | Why not |
|---|---|
| A fixed number of seeds | For 5% against 20% it needs 94 runs. The sequential test stops after 18 clean ones. |
| Running a failed test again | One pass would excuse any number of failures. Here each miss must be outweighed: it takes a clean row from 18 runs to 27. |
| Fresh seeds for each further trial | Many seeds were chosen because they show one bug, and limits were fitted to them. So the old seeds take turns, and only the nodes' draws change with each lap. |
| 0.1% of false alarms for a row | With 200 rows, that allows one redraw in five to be red. The stricter bound costs runs only when a row is failing. |
| Means against the release, as in `make paired` | It stays, for small losses everywhere. It cannot hold a limit such as "nobody is shed". |

## How the rates were chosen

Every limit, scenario and seed is the old test's. We ran each row on the core of `201cf345`, with `NUDGE` 0 and 100: three laps of its seeds, and six or more if a lap was one trial. The port missed on the same seeds as the old tests, with the same figures.

- `caught` is no higher than the rate at which the old test failed 19 times in 20. It was then lowered until the new test also matched the old one's even chance, if that took no more runs than the old test had.
- `accepted` is one standard error above the measured rate, and at least an eighth of `caught`. Where the old test allowed no miss in several seeds, it is a twenty-fifth, so that one seed which always misses still fails the row.
  Two rows of `thin_uplinks`, whose runs take 25 s each, have less than a standard error.

| Old test | Caught half the time, and 19 times in 20 | New row | Clean trials | Caught |
|---|---|---|---|---|
| One draw | 50%, 95% | 0.1 against 0.8 | 2 | 50%, 79% |
| Two misses of 12 | 20%, 43% | 0.045 against 0.36 | 12 | 20%, 35%, or lower |
| Two misses of 36 | 7%, 16% | 0.015 against 0.12 | 36 | 6%, 12%, or lower |
| No miss of 12 | 6%, 22% | 0.009 against 0.22 | 13 | 9%, 21% |

**What it gives up.** In 29 rows the even chance comes at a higher rate than before: those like the last line, and those that 0.6.0 itself misses. No test that forgives a miss can match one that forgives none.
And a row with one draw is still blunt: six draws cannot show that its rate is under 10%.

**A wrong guess** was that seeds could be treated as alike. They are not: `office-63` and `office-67` miss on every draw, and the other offices on none. A fault that hit only the first seed had failed the old test, and passed our first design.
So a row may have seeds of its own, and each old test's first twelfth has a row.

We also first let a clean row stop early, after 8 seeds of 12 or 27 of 36. A second reader rejected that: the last seeds were then checked for nothing, not even safety. Now no row passes before all of its seeds have run.
One fixed seed more than the old test allowed then fails a row, but for four rows that 0.6.0 itself misses nearly that often: `handful_on_channels`, `thirty_on_channels`, `five_apps` and `false_shortfalls`.

## Planted faults

Each was planted in the core of `201cf345`, and shown to a few old and new tests that should catch it, not to all. Rates are the new rows' misses.

| Fault | New | Old |
|---|---|---|
| A viewer does not check a generation's hash | Red: wrong bytes | Red |
| It plays up to 1 s too late | Red: too late, on the second draw | **Green** |
| It does not report late skips | Red: unreported skips, in the second pair of tests that we chose | Red, in the same |
| It plays one generation in 100 twice | Red: out of order | Red |
| The origin sends before its disk has synced | Red: sent before durable | Red |
| The origin believes that its cap is 10% higher | Red, in the second pair, but by quality: 17 of 31. We did not see it send over the real cap. | Red, in the same |
| Admission counts 110% of the upload | Red: 7 of 7 | Red |
| No reserve for busy scenes | Red, in the second set: 6 of 7 | Red, in the same |
| A viewer waits 60 s before it tries a better rendition | Red: 26 of 26 | Red |
| The same, in one run of five | Red: 11 of 75 | **Green** |
| A ban needs nine witnesses, in one run of three | Red: 13 of 31 | Red |
| The standby waits 2 s, in one run of eight | Red: 8 of 64 | Red |
| The edge overbooks by 30%, not 4% | **Green,** in four tests | **Green** |

## Redraws

Six whole redraws of the core of `201cf345`, `NUDGE` 1 to 6, turned nothing red. **The goal was ten.** None of them was used to choose a rate.
They ran on a release build, before the early stop was removed but with every seed, and the final rule was then replayed on their figures. The planted faults also ran before that change.
Four rows that had never missed did so once or twice: `tight_lines`, `when_full_soften`, `twelve_step_downs` and `edge_follows_takeover`, in the first four redraws.

## What it costs

The simulated swarms' tests, on 32 idle cores, three times each in turn:

| | Seconds | Core-seconds |
|---|---|---|
| `201cf345` | 199 (174 to 217) | 4,355 |
| The gate, while rows could still stop early | 223 (223 to 248) | 6,265 |

So **they take longer,** mostly because one draw became two. Running every seed adds 75 runs to 1,520, or about 3% more, by the runs' own times. `make test` runs them at the lowest priority beside the tests in real time, and we did not time all of it.
