# 1290. The check on seed 16

It was the first of protocol 2, on a dev build of `d3c5e38e`, and kept 106 of 113 promises. The older runs needed no change: their trackers serve free streams at addresses in the link, and so need no key.

## Separate trackers

In the new run `trackers`, viewers keep joining a paid stream while a tracker is added, the link's own is killed, and a standby takes over. It was tried once on seed 1 before the check.
On both seeds homes decoded 100% outside the takeover, and every newcomer played within 4.5 s. Three things failed on both. We found the causes by reading the records and the code.

| Promise | What happened | Why |
|---|---|---|
| P3, P42, P171 | A viewer with `--peers none` never played after the takeover. On seed 1 it asked for 2,328 leases in 37 s, ever faster. | A grant from its own tracker did not tell it which origin is active. It took each of the standby's leases for a new takeover, and dropped the fetches that would have told it. The fix, to heed that grant, came after this check. |
| P168 | All four apps with no UDP called the origin beside a healthy tracker. | A viewer leaves a tracker after 1.2 to 1.8 s of silence by UDP, but tries TCP only after 1.5 s. One that holds a lease does not go back. |
| P170 | The dead tracker was in `/trackers` for 2.09 s, where 2 are allowed. | The origin gives it up after 1.5 s, but renews the file only once a second. |

The trial timed P170 by the origin's log, at 2.1 s. We guessed that only the log was late, and made the run read the file, with the same limit. That was wrong: one timer drives both.

The run cannot show P162 to P165, since it cuts nobody off from the servers and has no liars or browsers.

## A starved machine

Builds and simulations ran beside the check. The load was up to 110 on 32 cores during the first eight runs, against 26 on seed 15. `takeovers` met every limit, but its feeder was 0.74 s late, so its times are not trusted.
Two runs broke promises while just within the rig's limits for a busy machine, so those verdicts stand. To look for a regression, we then ran them side by side with a build from before protocol 2.

| | In the check | Same build, load 38 to 58 | Earlier build, beside it |
|---|---|---|---|
| `churn`: decoded (P3) | **92.5%** | 100%, 100% | 100%, 100% |
| `churn`: no picture in 30 s (P26) | **1** | 0, 0 | 0, 0 |
| `slow_uplink`: over 5 s to resume (P32) | **4 of 45** | 0, worst 2.7 s | 0, worst 2.3 s |

In `churn` the loss began at 52 s, in a busy scene, and the feeder was at its latest, 0.39 s, between 54 and 57 s. Viewers replaced five times as many parents as just before.
Their median delay rose to 7.2 s and was still over 4 s a minute later, so the swarm met the next scene behind, and queued a viewer who came back in it.
The load is the likely trigger. The earlier build was not run at that load, so we do not know whether it would have fared better.

## The rest

- `lying_edge` gave no verdict, since two threads of the rig's edge mixed their lines. With one write for each line, it was run once alone, and kept its promises.
- P12 and P55, broken on seed 15, were kept.
- The worst standstill in `takeovers` after a kill was 0.9 s, but [this seed is an easy one](1096-the-check-on-seed-15.md), so that known issue stays.
- Both builds warn `bursty_input` in the quiet passages of `churn`, whose input is fed frame by frame. That has not been traced.
