# 1702. The evidence for trimming the log

Found by the outside check of 0.5.0, recording 3 and 4. Trimming deleted the only undamaged copy of 25 to 32 pictures.

**Cause.** Which input to read back was guessed from files' dates.

**Fix.** All the input of a segment's cover must read back sound. It is read once, 128 MB at a time, and again if a file changes. Two other designs were considered, and not built:

- **The records' dates.** A lagging encoder, a pipe with no pacing or a step of the clock makes them a guess again.
- **A mark of each segment's range of input.** Its end is known, but a ladder or a stalled disk delays the log by any amount, so its start needs a clock. Folders of 0.5 would still need the rule that was chosen.

**Test.** The seeded model in `log/space/tests.rs`, and the two scripts `trimming_*.py`.

**Cost.** One damaged block keeps its whole run's log, so a disk fills sooner. `--retain` is exceeded for as long as a large recording takes to read back.
