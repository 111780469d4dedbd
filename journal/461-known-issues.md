# Known issues, and tests that are expected to fail

## The problem

A review of 0.3 reproduced about a hundred bugs. Sixty-one more were already written down, but scattered over the journal and the documents, and the README admitted few of them.
They cannot all be fixed at once, and a failing test for each would keep `make test` red.

## What was chosen

[One list](../audit/known-issues) gives each open bug a sentence for users, and its tests. [CONTRIBUTING.md](../CONTRIBUTING.md#known-issues) says how to use it.

| Choice | Instead of | Why |
|---|---|---|
| The README's section is made from the list | Writing it by hand | It cannot drift, and closing a bug is one deletion |
| A marked test must fail | `#[ignore]` | An ignored test never says that its bug has gone, or that a second one has come |
| Rust's own `#[should_panic = "known issue"]` | A macro | It needs no shared crate, and any other panic has another message, so it still fails |
| The scripts run from `make cases` | `make test` | They take about 40 minutes, need root, and fail their controls on a busy machine |
| `sometimes`, for a script that shows its bug on only some runs | Running it until it fails | That takes longer, and still proves nothing when it passes. Such a script cannot say that its bug has gone |

## Holes that had to be closed

- **Python exits with 1 after an exception,** which is also how a script says that its bug is there. The runner gives no verdict if there is a traceback.
- **The rigs threw their programs' logs away,** so a panic could pass for the bug. They now print any panic. In the browsers' rig that covers only the origin.
- **The attacks' rig worked out whether promises 1 and 2 had held, and did nothing with the answer.** It now ends the script with no verdict. The scripts in `promises/` do the same for wrong bytes, disorder, and a play before its sync.
- **A thread of `check_promises` once died** with `Bad file descriptor`, and the run was judged on what had been recorded until then. Any such error now fails the run. It happened again on seed 8, in `cross_traffic`: that run alone held its sockets, so Python closed them when it returned, while the thread was still reading. The stage now holds whatever it reads.

## What did not reproduce

These recorded faults were tried in small swarms, for a test to mark.

| Fault | Tried | Result |
|---|---|---|
| `lie_random` in a tight swarm ([journal 80](80-liars.md)) | 5 liars beside 95 apps, seeds 1 to 4 | None was under 99% |
| Colluders in a small swarm ([journal 196](196-buildings-and-insiders.md)) | `few-holes.toml` with `collude`, seeds 1 to 12 | None was under 99%, but `served` fell as low as 0.41 |
| Two origins with one key leave viewers dark ([journal 20](20-epochs-and-time.md)) | The swarm of `two_origins_with_one_key_never_share_a_number…`, once | All eight viewers played |
| Skips under `--when-full soften` ([journal 242](242-softening.md)) | Seeds 1 to 12 | One was under 99%, and is kept as a case |
