# 7101. What excuses missing log

**Found by** the outside check of 0.7.0, `recording` 3. Another program filled the origin's disk for 27 s. The hole in its log was never fetched, and it said that it had everything.

**Causes.** Any deletion from the log set the horizon, before which a folder wants nothing. And a generation that this run had logged counted as held for the rest of the run, though the short log had deleted it.

| Option | Judgement |
|---|---|
| A horizon for retention and for covered trimming | A date excuses too much: a hole before it, and any older match that only the other has. |
| No excuse for trimming on a full disk | The log would come back into `backfill`, which no cover can trim, so recording would stop sooner the next time. |
| **A horizon only for retention, and a list of the generations that a cover trimmed** | Chosen. The list is a range for each term. To lose it costs only a fetch. |

A logged generation counts as held only until the disk has next said what it holds.

**What failed.** At first each trimmed segment was excused whole, and the script still lacked 0.4 s. The input had stopped amid a group of pictures whose start had been trimmed, so the rest of that group could not be decoded. At a cover's end, the last group is now not excused.

**Tests.** `a_hole_that_a_full_disk_left_is_filled_and_so_is_all_that_is_missing_before_it`, `trimming_excuses_only_what_was_trimmed` and `what_a_full_disk_has_deleted_in_this_run_is_fetched_again`.

**It costs** one fetch of whatever an earlier release trimmed and the other origin still has.
