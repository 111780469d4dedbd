# 3303. Too many yielded for a lost relay

**Found by** the outside check of 0.5.0: `relays_die_in_a_full_swarm.toml` and `a_relay_is_away_for_7_s.toml` played less than in 0.4.

**Cause.** For 20 s after a relay's loss, [lagging marked all upload down by up to 24%](1211-two-triggers-for-the-cutoff.md), the other relays' too. But everyone lags for a moment after such a loss. In one run 43 viewers played for 15 s, where 54 could.

| `on_time` of everyone, and in brackets of earlier viewers | Relays die, 4 seeds | One is away, 4 seeds | The soak's 10700209, 8 draws | The same in apps, 6 seeds |
|---|---|---|---|---|
| 0.4 | 0.915 (1.000) | 0.993 (1.000) | | |
| Before | 0.886 (1.000) | 0.986 (1.000) | 0.938 (0.999) | 0.960 (1.000) |
| At most 8% | 0.896 (1.000) | 0.990 (1.000) | | |
| 6% of viewers' upload, soon forgotten, and more as lagging lasts | 0.907 (1.000) | 0.993 (1.000) | 0.909 (**0.982**) | 0.969 (1.000) |

So browsers, which that seed of the soak has, do need the caution, and apps do not. Used for every shortage, the last row also took earlier viewers in `uplinks_fall_behind_a_weak_crowd.toml` from 0.998 to 0.992.

**Fix.** The lesser doubt holds only after a relay's loss, among at most a tenth of browsers, and until many have lagged for 5 s.
On the first two columns' seeds that gives 0.908 and 0.992, and earlier viewers 1.000. So when relays die, the newest still play 0.009 less than in 0.4.

**Test.** `no_more_apps_yield_for_a_lost_relay_than_for_any_shortage_until_lagging_has_lasted`, in the core.
