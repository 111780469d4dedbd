# One load shedder at the tracker

**The problem.** Four controllers guarded one budget, each with its own signal: a token bucket with priorities, fewer parents for
native viewers, fewer parents and longer pauses for tabs, and a rate limit on new tabs. Viewers learned of overload by comparing
`retry_after` with 1.2 s, and a pause of 0.2 s existed only to be above zero. Batches of punch requests saved processor besides.

## The design

The tracker knows what each request costs, in its own bytes and its driver's, and keeps one figure: the share of its budget in use.

| Load | What it does |
|---|---|
| Over 0.3, at the origin | Ignores a prefix that has had its fair share ([entry 80](80-liars.md)) |
| Over 0.5 | Sets `overloaded`, asks for a pause of 1.2 s, and names fewer parents, down to four at 1.0. Neighbours name the rest |
| Over 0.85, since raised to 1.2 | New tabs queue, and are told when to ask again |
| The bucket is empty | Datagrams are ignored, strangers' first. A tab is still answered, since it would only reconnect |

The load counts for at most twice what proven requests cost, so a flood cannot push viewers onto their neighbours' word. Only the
queue for tabs goes by all that is sent, because there the stream itself is at stake.

Four files, with 27 constants of their own, became one of 56 lines with its tunables in `params/shedder.rs`.

## Against what it replaces

The old controllers are in `8a0edf4`, and the new one in `2753e6e`. Seeds 1 and 3.

| Scenario | Old: `served`; `on_time` | New |
|---|---|---|
| 2,400 native joins in 12 s, at a 1.25 Mbit/s origin | 0.660, 0.674; 1.000, 1.000 | 0.676, 0.684; 1.000, 1.000 |
| `tab-storm.toml` | 0.727, 0.769; 1.000, 1.000 | 0.742, 0.768; 1.000, 1.000 |
| 1,500 tabs in 27 s, at 16 Mbit/s | 0.819, 0.788; 1.000, 0.977 | 0.826, 0.791; 1.000, 0.965 |

**They are equal within the noise, so the simpler one stays.**

| Tried, on earlier versions | Result |
|---|---|
| Overloaded from 0.7 | The native storm served 0.46 and 0.59, against 0.57 and 0.64 from 0.4. Newcomers' cookies need the other half of the budget. Tabs did not care |
| Never overloaded | The first 100 s of `liars.toml` served 0.998, 0.82 and 0.85 |
| No queue for tabs | The same, until the origin is far too small. With those 1,500 tabs at 7 Mbit/s, `on_time` fell from 0.57 to 0.18 |
| A prefix's fair share counted in answers, as before | Lying prefixes that asked for 16 parents each time kept the tracker overloaded: join p99 was 4.6, 7.3 and 11 s. The share is now in bytes |

## What it costs

**A tracker takes about 10,000 joins a second on a core, not 24,000** (10,435, in one run on a busy machine). That is what
[batching](33-introductions.md) had bought. It began only at 7,000 a second, the final has 4,400, and a second tracker doubles the figure.

**Neither design saves an origin that is far too small for a crowd of tabs.** At 7 Mbit/s the old one had an `on_time` of 0.61 to 0.67,
and the new one 0.53 to 0.66. A tab's TLS handshake is paid for before the tracker sees its request, so the tracker cannot be the only limit.
These runs are from before `ece5d30`, which takes that up.
