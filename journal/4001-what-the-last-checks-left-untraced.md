# 4001. What the checks of 0.6.0 left untraced

[The audit](3954-the-audit-of-0-6-0.md) and [`make promises` on seed 20](3953-the-check-on-seed-21.md) had failures that no known issue named. Seed 20's verdicts were not saved, so we ran the two runs that could have given them again, on the release build of `201cf345`, at a load of about 45.

| Failure | What we found | Known issue |
|---|---|---|
| P199, in `api_faults` | **Traced.** It broke in both of two runs. A `POST .../end` reaches a server in its first 0.3 s back, and waits for it to catch up. The stream was made while that server was away, so it appears under the name during the wait. `Target::listed` cannot tell that from a namesake, and answers 409, "the name passed to another stream". The check allows only 404 and 503. | 4006 |
| P3 and P55, in `ladder` | **Seen again, in one run of one.** One of 28 slowed viewers lost seconds 36 to 38, where the lines slowed at 30 and only 5 s are excused. That is the size of [a step down's skip](780-two-streams-on-one-line.md), but we did not read that viewer's events. | 4007 |
| The audit's five checks and one attack | **Not traced, and not run again.** They time real browsers, and there was no idle machine. | 4001 to 4005 |

The refusal in P199 is safe: it says why and changes nothing. We could have let the check allow 409. But its reason is false here, and a client that ends a match by name is refused for no fault of its own, so it is listed as a bug. The check now prints such refusals.

None of the audit's checks was marked, and no floor was lowered. Marking them would have let the audit pass with these faults.

## What had been eased

| Test | Now |
|---|---|
| `such_an_office_skips_nothing` compared rounded text | The rows compare numbers. Four of the six offices keep 0.5's limit, 0.9995. The other two missed it in 4 runs of 16, all of them `office-63`. It is listed with that limit, and **its cause is still not traced.** |
| `chromium_fails_to_start_hls.mjs` may fail 2 starts of 24 | Not fixed, and not run again. Its issue now gives 0.5's limit, which was none. |
| Issues 1341 and 1524 had moved to the limits unfixed | They are known issues again. |
| The soak's seed 1000001 passed by its draw | A row: it misses 80% on 3 draws of 32, and has a floor. |
| The floors of two scenarios with early polluters bound almost nothing | Their victims really are served almost nothing, so `served` cannot be bounded much. New rows bound the rest: no honest viewer is banned, the polluters are, every victim is told, and the victims get in once the polluters leave. Those that upload nothing then wait about 20 s more. |
| `a_dead_edge_stands_in_for_none_of_it` allowed 95% | A row with the promised 99%, which 6 runs of 48 miss. It is listed, and 95% is its floor. Not fixed. |
