# 842. Faults that were seen once

Five known issues had no test. We tried to show each again, at `e351588f` and on a busy machine. None has been traced.

| Fault | What we ran | Result |
|---|---|---|
| Viewers whose connections slow under a ladder skip | `promises/slowed_lines_skip_under_a_ladder.py`, once | Shown. Two of 28 played 95% and 98%, and skipped 13 to 20 s after their connections slowed. |
| Simulated tests sit on their limits | `softening_trades_the_quality…`, with `NUDGE` from 1 to 8 | Shown with 2. `record/a_simulated_test_sits_on_its_limit.sh` repeats that. |
| A browser beside a BBR upload skips | `record/browser_skips_beside_bbr.sh`, six times | Not shown. It had been in two runs of seven, so the script stays. |
| A relay took over 10 s to connect | 199 starts of a real relay, with 5% loss | Not shown. The slowest had the stream in 2.2 s. |
| A viewer was admitted and never fed | The simulator | Shown only [with polluters](840-polluters-who-come-first.md), of whom there were none when it was first seen. |
| More capacity served fewer | `scripts/everyday.py edge origin swarm --monotonic --count 3 --most-viewers 12` | Not shown in those nine small broadcasts. |
| Viewers misjudge whom they can reach | Twelve real apps with public addresses, behind firewalls that let in only replies | No harm was shown: all played 99% or more. We did not try the [other two ways](78-reachability.md#still-missing). |

We did not try `short.toml`, the HLS player under load, or the Chromium that waited for 90 s.
