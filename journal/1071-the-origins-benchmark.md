# 1071. Why the origin's benchmark showed 0.4% of the cap

`cargo bench --bench cost -- origin` showed 94% of 1 Gbit/s in release 0.1, and 0.4% in 0.4.0.

The first guesses were that the origin refused children who had no invitation, or rejected the synthetic video. Its log ruled out both: it took in 2 Mbit/s, had 207 children and then 4, and counted **0 watching**.

Since journal 216, an origin seeds only what its audience needs. The benchmark's 1,440 children booked lanes but never announced themselves, so there was no audience. The origin was right, and the benchmark was stale.

The children now announce, and say that they can upload nothing.

| One run each, the dev profile, a busy machine | Mean | Busiest second | Cores |
|---|---|---|---|
| Before | 0.4% | 8.3% | 0.14 |
| After | 91.6% | 95.0% | 1.07 |
