# 6903. A stage for timed tests

**Problem.** CI refused two of four submissions, each for one test. The outside review of 0.7.0 named six patterns that fail by chance. No limit is eased here, and nothing is retried.

| Pattern | Change |
|---|---|
| Half-second limits beside 27 tests that encode video | Seven modules of process tests and the browser files in `web/test/timed.txt` have stages of their own, at a quarter and an eighth of the cores. Their clips are encoded beforehand. |
| One stall failed any browser file, even if every assertion passed | Only timed files fail as `STARVED`. A stall can make a fault miss its moment, but it cannot make an upper bound pass. |
| One guard of 90 s for ten races | Each race has its own. The failure itself was [a bug](6900-two-adds-that-both-gave-way.md). |
| Rates from short samples | They are in the timed stage. |
| Sleeps in the quick cases | Seven now wait for their event: a first picture, a tracker that is ready, nginx's old workers. Those that are a fault's length, or the time in which something must not happen, stay. So do some that wait for the copy between origins. |
| Not in the review: two rigs let nginx use `/var/lib/nginx` | They failed once any other nginx had run there as another user. Each now has temporary folders of its own. |
| Ports that were freed and opened again | `own_address()` gives a host of the process's own, and a port below those that the system hands out. |
| The failed assertion was far from the end of the log | `scripts/stages.py` prints each last, with the time that the host stole. It also runs the later stages, so that one run shows every failure. |

A stand-in server's traceback failed a case whenever its caller hung up, as a killed origin does. Six rigs already ignored that, and `sandbox.py` now does for all. A second reading added five files to the timed ones.

Clips are kept in `target/tmp` under a hash of their recipe, as the programme was. Matroska is now written to a pipe, so those clips have no index. They are only read from the start.
