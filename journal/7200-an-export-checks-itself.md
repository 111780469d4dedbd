# 7200. An export checks itself

**Problem.** In three rounds, `export` was wrong in new ways and exited with 0. Each fix mended one join. It also named no jump within a run (the outside check of 0.7.0, limits 2).

**Design.** One thread lists the frames that the folders hold, session by session and run by run. Another lists those in the bytes that are written. A frame is named by its slices, so the container does not matter. The lists are then compared. `check/` imports nothing of the joining.

| Question | Option | Judgement |
|---|---|---|
| Is a second showing a repeat? | If no one server had it twice | Wrong for an advert that each origin saw once |
| | **And all had it at one time** | Chosen. Dates count only for video that came in real time. |
| What is a resend? | Drop it while reading, by a window of recent frames | Built, and failed 2 of 40 drawn histories: copies are stored in any order |
| | **The same bytes and timestamp in one feed** | Chosen |
| Memory | Keyframes only | Not built. It misses the end of a group that comes too early. |
| | **All pictures up to a bound, and then those whose names are multiples of a stride** | Chosen. Both lists thin alike. |
| The log | Always read it | Not built. That takes longer than a plain export. |
| | **Only runs with no saved input, unless the input has a loss or an open end** | Chosen |

It errs towards silence, since a false alarm teaches people to ignore it. [The manual](../docs/broadcaster/recording.md#the-check) lists what it does not see.

**Old bugs.** With the joins left as they were, it failed the folders of core 4 and core 8, and those of three cases whose input had a hole that the log could fill. It passed all others of 292 exports from the audit's cases, but for two of HLS input, which it had taken for plain video.

**False alarms that were mended.** Those two; the same tone in two runs that were piped in at once; a loop longer than either origin's share of it; and GStreamer's mark of a keyframe two pictures early.

**Tests.** `check/tests.rs`, `drawn_exports.rs` and `export_of_the_log_names_no_gap.py`.
