# 6303. A stopped machine is no queue

**The problem.** The tests of backfill failed on machines whose host stole much of their time. The copy seemed to fall to its least rate and stay there.

The pace took the least round trip of each 200 ms for the queue. At a low rate that is a single one, so each stop of a machine cut the rate, and each cut made the next likelier.

These are the seconds that 30 s of video take to backfill, on 12 seeds in the unit tests. Each end is stopped for up to 150 ms at a time. With no stops it takes 3 s.

| Rule | 30% stolen: median, worst | 50% stolen |
|---|---|---|
| As it was | 4, 16 | 21, 31 |
| The least of at least four round trips, as in LEDBAT | 4, 5 | 5.5, 16 |
| No cut while next to nothing is sent | 4, 16 | 24, 73 |
| Cut from the limit, and not from what was sent, until a queue has shown twice | 4, 4 | 11, 40 |
| All three | 4, 5 | 6, 12 |
| **The first two** | 4, 5 | 5.5, 16 |

The third let a thin line's queue reach 435 ms, where 400 is allowed. The second gains nothing here. It was kept, by argument alone, because [a copy of manifests](6302-only-manifests-cross.md) sends so little that one cut would take it to the least rate.
