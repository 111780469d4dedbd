# 221. The time that the tests take

`make test` must end within 20 minutes on a fresh machine of 32 cores. Its parts, added up, were close to that. `cargo test` runs one program at a time, so the machine
waited on live video for minutes and only then began the simulations, which need nothing but processor time.

| Option | Against |
|---|---|
| Fewer seeds, or shorter broadcasts | Weaker tests |
| Everything at once | Live video would be starved, and a failure would say nothing |
| **Simulations beside the live Rust tests, at the lowest priority. Browsers afterwards, alone.** | The Makefile must name the programs that run on virtual time. Any other counts as live, so none is left out. |

Measured once, from an empty `target`, while other work kept the load between 20 and 50. Installing Debian's packages adds about 35 s.

| Part | Time |
|---|---|
| Builds, lints and licences | 3 min 14 s |
| Live Rust tests, with 2 min 14 s of simulations beside them | 3 min 29 s |
| Kotlin | 26 s |
| Browsers, six files at a time | 5 min 22 s |

## What the first full run found

Many changes had each passed their own tests. Together they had these faults, none of which a compiler or a simulation could see.

- A merge had dropped two calls, and the player no longer started under the recommended Content Security Policy.
- A browser whose WebRTC is disabled was told to try Wi-Fi, because the core now gave up on it sooner than the page did.
- [An office of eight](202-real-programs-and-the-ledger.md) left one out.
- A certificate authority that failed a challenge very quickly was reported as having refused the order.
