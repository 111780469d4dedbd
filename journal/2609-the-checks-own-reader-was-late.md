# 2609. The check's own reader was late

Listed by the outside check of 0.5.0, U14: on an overloaded machine, [the check of the promises](1670-the-check-on-seed-18.md) read video that was up to 9.9 s old.

**Cause.** One Python thread read every viewer, searched each read, and only then dated the next.

**Fix.** A thread in C, with real-time priority where that is allowed, reads and dates. Python follows.

| The oldest play, in one run each on seed 18 | Python's reader | The new one |
|---|---|---|
| `sizing`, with six busy cores | 6.89 s | 7.22 s |
| `churn`, with one busy core, and the feeder over 4 s late | 9.89 s | 7.33 s |

The program was the same in all four. So the late video was the check's, and not a viewer's.
