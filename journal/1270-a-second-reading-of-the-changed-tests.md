# 1270. A second reading of the changed tests

A reader who wrote none of them judged each change to an existing test, mark or promise from 91f00649 to ca3347af. Two scenarios were run again. The rest is from reading.

| What changed | Verdict | Why |
|---|---|---|
| The mark `82-hiccup` | **A regression marked as known** | Of seeds 1 to 24, 0.4 missed none (worst 0.991), the code before [the two triggers](1211-two-triggers-for-the-cutoff.md) one (0.988), and the code after four (0.964) |
| The new mark `1251-stalls-near-live` | **A regression marked as known** | It is [the buffer's price](1251-an-adaptive-buffer.md): 0.4 did not stall there. No test or floor bounds it |
| `a_listener_cannot_refuse_a_newcomer…` | **Weaker,** though unedited | Its paid swarm's newcomer now calls the tracker, and `forge_replies` hears only calls to the origin |
| Seven tests of listeners, now on `paid_swarm_with(0)` | As strict for an origin | None has a twin for a tracker, which now issues passes too |
| `hostile/memory.rs` | **Weaker** | The tracker's survey remembers for 30 s, not 300, which is fair for a bounded table. But viewers now call only that tracker, so no churn reaches the origin's own |
| `viewers_with_no_path_are_told_so…`, now marked | Weaker, but the fault is old | Of 240 viewers on 20 seeds, 0.4 left 5 untold, and now 7. Over 12 still fails |
| Three scenarios of scenes, unmarked | Stricter on `on_time`, **weaker** on `served` | Their floors of 0.58, 0.58 and 0.435 went, so turning the crowd away now passes |
| The cutoff's unit tests | **Weaker** | Four went with their rules, and others set `is_queue_full` by hand. None there covers a run of short scenes |
| `storm.test.js` | Slightly weaker | Its check that the new time takes a round trip went with that request |
| `edge.test.js`, `storm-script.test.js` | Narrower | One blocks the opening's module, and the other leaves its fetches out |
| `diagnostics.test.js` | Slightly weaker, rightly | A picture may now come before the first parent |
| `a_trial_that_crowds_out…`, 30 seeds for 10 | As strict | The limit stands, the failing seeds are kept, and [a planted fault](1117-thirty-seeds-for-a-trial.md) fails it. A rise from 0.0275 to 0.0298 is untraced |
| `so_are_a_handful_on_data_channels`, 6 of 108 for 2 of 36 | As strict | The rate stands, and the first three seeds must pass. No planted fault is on record |
| [Four tests and one lie](1100-protocol-2.md) for 0.3; `an_origin_of_release_0_3…`; the meter's `only_a_large_cap…` | Rightly deleted | Their code is gone. The lie's offer is now refused, and a test says so |
| `forged_tickets` | As strict on the budget of checks | No forgery reaches a ticket's signature now, and nothing shows that the sealed half parses |
| `ladder_mixes_motion_and_slides.py` | Stricter | It judges the viewer's repeats and the rungs' dates. Missing pictures stay under their mark |
| The dates of a lag, a file's schedule, offers with no cookie, the floor for SYN pulses | Stricter | |
| A late answer, a withdrawal, altered heartbeats, the other tickets, `auth`, versions, TCP, the tracker's reserve, tests that now give a tracker a key | As strict | Ported |
| `catch-up.test.js`, SRT's encoders | As strict, for new behaviour | The pace's tests are in `playout/pace.rs`. Two encoders are now both heard |
| P87 | Wider, and sound | It adds the tracker. No other viewer learns the address, as before |
