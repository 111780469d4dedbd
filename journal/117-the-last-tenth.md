# What is left of a tab's join and upload

**The problem.** `tabs.toml` served 0.992, but missed its joins (3.2 and 10.4 s, for 3 and 8) and its `wire_cost` (1.413, for 1.38). These are the last things that we tried.
Everything is simulated, on seed 1.

## Where a join's time goes

In the first 110 s, the median tab is admitted after 1.0 s, connected after 1.6, has a first generation after 2.7, and plays after 3.3. No step stands out.
The slowest 1% came in the storm's first seconds, when 110 a second join a swarm of 70, which can only double every 2.5 s. In `world.toml` the slowest tabs are in the one group
that shares its lines with TCP transfers: 9 s there, against 4.5 s for tabs that do not.

## Tried

| First 110 s | `served` | Join p50 / p99, s | Ready p50, s | `wire_cost` |
|---|---|---|---|---|
| As it was | 0.961 | 3.34 / 13.1 | 1.30 | 1.482 |
| A smaller reserve of parents, 1.25 for 1.4 | 0.962 | 3.33 / 13.1 | 1.40 | 1.488 |
| Admit to 96%, and count new upload after 0.5 s | 0.966 | 3.17 / 13.4 | 1.35 | 1.495 |
| Tabs lease 90% to newcomers, for 84% | 0.964 | 3.36 / 11.1 | 1.31 | 1.486 |
| The origin's children push first, in a large audience | 0.961 | 3.28 / 12.9 | 1.22 | 1.468 |
| That, and they mix among themselves first ([entry 107](107-a-small-origin.md), `39826be`) | 0.961 | 3.27 / 12.1 | 1.13 | 1.445 |

The last row, with 90% for newcomers and new upload counted after 1 s, gave the whole scenario 0.994, joins of 3.05 and 9.3 s, and 1.394. So even all of them together miss each bound.

- **The mesh of the origin's children** changed no native scenario, and no `served` anywhere. It takes a hundred lines, two claims that a liar could make, and a byte that a full packet does not
  have. The lab missed that last, and real origins found it within a minute. We left it out again.
- **90% for newcomers** leaves no gap in which a current viewer can take lanes back, and small swarms of tabs skipped more. It stays at 84%.
- **Counting new upload after 1 s,** for 1.5, did no harm in small swarms now that they have [other guards](108-few-parents.md), and is kept.

## A tenth of liars could own the outlier fence

A test of liars began to fail after an unrelated change. Its seed had been lucky: on the core before, latecomers were all refused in 3 seeds of 40. The fence that bounds what one prefix
is believed to bring was 1.5 times the 90th percentile, and boasters were sometimes a tenth of those who had announced any upload. The safety margin, which is a share of the believed upload, then exceeded
all that was real, and nobody could get in to outvote them. The fence is now also at most four times the median. None of 48 seeds fails.
