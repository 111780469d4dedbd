# 1463. The office is marked again

`so_does_one_office_that_is_half_of_the_audience` was [marked in 0.4](961-what-the-wait-for-input-costs.md#an-office-waits-longer). `1ac7a3ed` unmarked it because a changed draw passed, though nothing had been fixed. With longer objects and leases, two of its six runs miss again, as in 0.4. So it has that mark back, word for word.

To see whether this was a regression, we ran those two scenarios on eight other seeds each. The limit is a `served` of 0.99.

| | Runs of 16 that miss | Mean of scenario 63 | Of 67 |
|---|---|---|---|
| `46758b48`, where the test passed | 13 | 0.976 | 0.986 |
| With [1303](1303-the-edge-sends-the-rest.md) to 1305 | 15 | 0.973 | 0.982 |
| And almost no quick starts, `softened_start_share` 0.05 | 14 | 0.975 | 0.987 |
| And `rendition_share` 0.3 for 0.65 | About 11 | 0.986 | 0.990 |

Each mean has a standard error of 0.002 to 0.003, so the first two rows cannot be told apart, and a small loss is not ruled out. We did not run 0.4 on these seeds.

The last row confirms [the cause](841-an-office-filled-its-third-at-the-best-rendition.md): the first of an office fill its third at the best rendition. But it does not cure it, and it would lower the quality of every network that shares an edge, so it was not kept.
