# 1192. A budget that binds

Leases reserved far more than they drew. Once half of the budget is taken, a steady lease now has a gain of 1.03 and a burst of 1.2 s.
Where renditions can be recalled, those above the lowest may fill 0.82 of the budget, and each refusal makes others step down.

`league-tight` at a quarter of its size, simulated, seed 1:

| | `quality` | `served` | `edge_peak` |
|---|---|---|---|
| Before | 0.472 | 0.9996 | 0.39 |
| A share of 0.92, ignoring refusals | 0.641 | 0.914 | 0.76 |
| 0.86 | 0.569 | 0.988 | 0.75 |
| 0.82, chosen | 0.561 | 0.9987 | 0.71 |

A quality of 0.70 was wanted, and is not reached. Higher shares buy quality by making newcomers wait.
