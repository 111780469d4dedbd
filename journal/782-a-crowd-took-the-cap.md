# 782. A crowd took the part of the cap that a better rendition lived on

All figures are simulated. [785](785-a-flash-crowd-queued-behind-itself.md) amends this fix, and has later figures.

**How it showed.** With `--when-full queue`, a weak crowd sent some earlier viewers to a lower rendition. [543](543-two-faults-that-remain.md) found that the origin's cap moves to the crowd.

**The causes.** A swarm states its load as if it will keep its share of the cap, but only what its uplinks could not carry when full was safe from other renditions.
And a newcomer whose uplink seemed just to pay its way was always let in. Such uplinks vary, so the crowd's swarm was soon short, and a shortage has the first call on the cap.

**The fixes.** What a swarm's admission counts on now comes before any other rendition's growth. While a better rendition lacks some of that, a lower one lets in no newcomer on the part of the cap that is lacking,
unless it uploads two streams or more. A viewer that has had a picture is exempt, so that it can step down. With `soften` none of this applies.

| `crowd_lowers_the_rendition.toml` | Seeds | Early viewers' `quality` | The crowd's `served` | Its `on_time` |
|---|---|---|---|---|
| With no crowd | 8 | 0.975 | | |
| Before | 8 | 0.951 | 0.72 | 0.997 |
| The order of the cap alone | 4 | 0.955 | 0.68 | 0.992 |
| The same, ahead of the crowd's shortage too | 4 | 0.970 | 0.26 | 0.506 |
| The rule for newcomers alone, with no exemption | 8 | 0.975 | 0.39 | 1.000 |
| Both, not counting the 4% that a better rendition keeps in reserve | 8 | 0.967 | 0.66 | 1.000 |
| **Both** | 8 | 0.978 | 0.50 | 0.996 |

**Left.** The mean is now that of no crowd, but two seeds of eight are still about 0.015 lower with it. On seed 2 that is 0.920 against 0.935.
So that seed cannot meet the 0.96 that the scenario expects, even with no crowd: four early viewers start in the middle rendition.
Within a swarm that is overloaded, it is still the weakest who step down, and not the newest. The exemption rests on the viewer's word, as [being admitted](649-jumping-the-queue.md) does.

**What it costs.** More of such a crowd waits: it is served half of the time, where it was 72%.

**Tests.** `a_crowd_in_one_rendition_takes_nothing_that_another_counts_on` and `newcomers_are_not_let_in_on_what_a_better_rendition_lacks`, in the core.
