# One rule for how many parents to keep

**The problem.** Three rules decided it. A native viewer counted to twelve, and apart from that counted its thinly leased lanes. A tab also kept a reserve of
what its connections could carry, with its own way to count each parent, and its own limit on timeouts.

**They are one rule.** Twelve parents with a thin lease of four are 1.41 times 34 lanes, and the tab's reserve was 1.35. So every viewer now keeps parents that could carry
1.4 times its lanes, each counted for what it offers, what its connection carries, and at most a thin lease (`parents/selection.rs`). `leases.rs` only places lanes.

| | Before (`1c2e4ce`) | After |
|---|---|---|
| Rules for how many, and whom to drop | 5 | 3: the reserve, unleased lanes, and failing where others do not |
| Lines | 200 | 176 |
| Tunables | 9 named and 6 inline | 15, all in `params/parents.rs` |

## Measured

Eight studies, cut to a few hundred viewers, on two seeds. All simulated.

| | `served` | Join p50 / p99, s | Delay p50, s | Wasted |
|---|---|---|---|---|
| The old rules | 0.932 | 2.69 / 8.8 | 2.72 | 5.7% |
| The reserve, and dropping by delivery alone | 0.930 | 2.75 / 9.1 | 2.70 | 5.8% |
| **The reserve, and also after six timeouts in a row** | 0.931 | 2.75 / 8.8 | 2.65 | 5.6% |
| The reserve, counting a parent for up to two thin leases | 0.924 | 2.80 / 8.8 | 2.70 | 6.0% |
| The old rules, with no extra cost for a thick lease | 0.924 | 2.74 / 8.8 | 2.76 | 6.2% |
| The old rules, with thick leases allowed while others connect | 0.914 | 2.79 / 9.0 | 2.78 | 7.3% |

The last two looked like patches that could go. Both earn their place in `slow-tabs`, where `served` fell from 0.78 to 0.71 and 0.62, so the cost of a lane is as it was.

**Where the one rule lost.** `collapse` was not among those eight, and there `served` fell from 0.81 to 0.72, over four seeds. When upload is short nobody has a reserve
to offer, so every viewer kept looking, up to 20 parents. A limit of 14 gave 0.80, and a reserve of 1.2 gave 0.79. So a native viewer stops at 14 for the reserve's sake, and
goes beyond only for lanes that have no parent. As shipped it is 0.78, which is within that scenario's spread but no better.

**Wrong guess: prefer parents that are early.** Each status says how old generations are when that parent has them, so we made lag a cost (`parents.lag_cost` in `59b984a`).
In the rehearsal's first 25 s the median generation was then ready *later*, at 1.23 s against 1.17, with a cost of either 4 or 10 lanes a second. We think that the thicker
leases which it causes wait longer for the parent's rank than the earlier parent saves.
