# 1002. A short manual, and lists made from files

The README had 4,950 words, 70% of them known issues. The changelog had 375 items for 0.4, and `docs/results` 202 raw files that went back to 0.1.
Those three and the journal's index each changed in about four commits of ten, so any two pieces of work collided there.

## Lists

A known issue, a change and a journal entry are now one file each, and `scripts/lists.py` writes the lists. We considered not committing the lists at all, which would end conflicts entirely.
But over fifty links lead to them, and they must read well on a forge. So they are committed, and a conflict is settled by running the script again.
The journal's older entries keep their topics, which would otherwise have had to be written into 494 files.

## Where things went

| Cut | What still held went to |
|---|---|
| The README's known issues and most of its limits | `docs/known-issues.md` and `docs/limits.md` |
| The changelog's costs of 0.4 | `docs/limits.md`, in the present tense. Those that only compared 0.4 with 0.3 are in that fix's journal entry |
| Its changes of format | The specification, which lacked the two `emsg` schemes |
| Its list of fixes | One line for each kind. The whole is in `CHANGELOG.md` at `b1cd8a3c` |
| The verdicts on 0.3 under each promise | [1003](1003-verdicts-on-0.3-and-0.4.md). All 130 numbers and wordings stay |
| Older results | [1004](1004-simulated-results-of-0.1-and-0.2.md), [1005](1005-real-results-of-0.1-and-0.2.md) and [1006](1006-simulated-results-of-0.3-and-0.4.md). The only runs of 400,000 and of the baseline stay in the results, with their commits |

Two comparisons with older code were only in the real results:

- Before the fix of [journal 239](239-a-storm-with-shared-addresses.md), viewers in a crowded /24 played again after a takeover in a median of 4.5 s, and 8.2 and 11.0 s at worst, in two runs. Others took 3.3 s, and 4.2 at worst.
- At `2105f67`, 150 real browsers were served 0.973, 0.972 and 0.977, against a forecast of 0.994. The first picture took a median of 3.7 to 3.9 s, and 21 to 28 s at the 99th percentile.

## Lint

ruff and ESLint see every Python and JavaScript file that 0.4 did not have, and mypy and `tsc --checkJs` those that are not tests. The exempt files are a committed list.
Asking git for them would have been shorter, but fails in a shallow clone or an archive.
