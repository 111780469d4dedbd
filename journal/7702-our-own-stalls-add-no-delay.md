# 7702. An app's own stalls added up to its whole delay

**Found by** the outside check of 0.7.0, limits 6.

**How it showed.** An app that was stopped for 30% of the time, never for over 0.4 s, was 7.2 s behind within a minute. It then skipped video that had come in time.

**The cause.** Playout took any late hand-over for a late generation, and made that age its delay. Each stall was added to the last.

**The fix.** If the next generation was ready before it was due, its lateness is our own. All that is overdue is then handed over at once, and the delay stays. A generation that is verified late still raises it.

| | Before | After |
|---|---|---|
| Real apps, 3 of 8 stalled: played, and delay after 85 s | 96.8%, 7.2 s | 100%, 0.8 s |
| Simulated, 12 of 40 stalled: their `served`, over 3 seeds | 0.797 | 1.000 |
| All 40 stalled: `served`, and the median delay | 0.789, 6.8 s | 1.000, 2.0 s |

**The same mistake elsewhere.** In those simulations, and with the origin stalled instead, nothing else cost any video, so we left the estimates of links and the choice of parents alone. With all stalled, `offload` is still 0.83, against 0.88 with none. Simulated browsers still fall behind, by another path: their player catches up at no more than 1.2 times the true speed. That is a known issue.

**The tests** are `our_own_stalls_do_not_add_to_the_delay`, `limits/short_stops_add_up_until_a_viewer_skips.py` and `limits/stalling_apps_keep_up.toml`.
