# One audience's upload for several renditions

**The problem.** Viewers choose a low rendition because their line is thin, and a thin line uploads little too. So the lowest swarm has the most need and the least
supply. In `scenarios/studies/thin-ladder.toml`, with each swarm left to itself, thin viewers are served 1% of the match while the top swarm has upload to spare.

## How a viewer decides

The origin tells everybody each swarm's demand and supply. Nobody is told what to do, since the tracker would need state for every viewer, and to be believed.
But a crowd that reads the same figures makes the same move, and overshoots. So each viewer works out how many moves of a kind would fit, and makes one with that
number's share of the chance, times a fifth. This is the selfish load balancing of Berenbrink and others (2007).

A strong viewer *helps* by subscribing to a lower rendition that it does not play, and giving it half its uplink. That costs one more copy of a small stream, so it
helps only if it can send at least three.

## The rivals

All four are settings of one mechanism, so each can still be run with `--set renditions.…`. Means of three seeds, simulated, at 573faca.

| Who helps | thin-ladder: thin viewers' `served` | join p99 | `wasted` | A fifth of `short.toml`: `served` | `quality` | join p99 | `wasted` |
|---|---|---|---|---|---|---|---|
| Nobody | 0.013 | never | 0.026 | 0.9886 | 0.572 | 7 to 51 s | 0.035 |
| As many as are needed now | 0.908 | 20 to 36 s | 0.057 | 0.9969 | 0.566 | 8 to 21 s | 0.036 |
| Everybody who can, always | 0.995 | 7.1 s | 0.072 | 0.9997 | 0.553 | 7.0 s | 0.040 |
| Everybody at once, as soon as there is need | 0.995 | 7.3 s | 0.063 | 0.9978 | 0.536 | 6 to 13 s | 0.074 |
| **As many as would be needed if 15% came down** | **0.996** | **7.1 s** | **0.060** | **0.9996** | **0.556** | **6.5 s** | **0.038** |

We expected help by need to win, since it wastes least. It loses because it is late: a queue has to form before anybody moves, and a helper then takes seconds to be
fed. Those seconds are the join's tail. Keeping spare help ready serves as well as helping always, and wastes less. It costs 0.01 to 0.02 of `quality` when upload is
short, and `served` ranks above that.

We also considered paying strong viewers to *watch* a lower rendition, which needs no second subscription. It takes the picture from those who give most, so we did not build it.

**Relays** carry every rendition, and share their uplink in proportion to the rates. **The origin** shares its cap by each rendition's rate, times its share of the audience plus a quarter.
