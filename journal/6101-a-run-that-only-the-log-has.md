# 6101. A run that only the log has

**Problem.** In a pair's folder, [the log is only a filler](4702-an-export-goes-by-numbers.md), which joins the saved input where they have equal pictures. A run of release 0.4 has no saved input, and after a ladder it has no equal pictures. So it got a second file, and an export to a pipe left it out and exited with 0. A rehearsal from a file fared the same.

| Option | Judgement |
|---|---|
| Only make the pipe fail | Safe, and kept for what has no sure place. By itself it breaks `export DIR > FILE` after an upgrade, which 0.6 did whole. |
| Put it before the input by its segments, as for a lone origin | Not built. A paired log has the other's generations too, and the other folder has this run in `backfill`, so the answer would depend on the folder. |
| Place it by dates | Not enough. A standby's input of the same match, under a clock that is an hour ahead, would follow the log's copy in one file. |
| **Place it where dates and terms agree, and the input beside it was on air** | Chosen. Input that was on air in another term is not this run's video, whatever the clocks say. |

A pipe now exits with 1 if it lacks any stretch of the log whose input is not here. So it does for a losing term or an unnamed origin that was never on air, if it has a hole that those might fill. It still exits with 0 beside what a replay skips, a reserve, or the log of a term whose input is saved. It names each, and points to `--rendition 0` if that input may be cut short.

**Cost.** A standby's folder of 0.6, with `--ladder` and `--rewind`, has its own input and a copy of the other's log. Nothing shows that those are the same match, so a pipe gets the input as before, and exits with 1.

**Wrong guess.** The first tests piped short clips at full speed. All of such an input is saved before it goes on air, so its place was not sure, and they failed.
