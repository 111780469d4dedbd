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

**Cost.** These are of a lone folder of made-up FLV, exported as MP4 by the dev build, on two cores of a busy machine. The check has threads of its own, but its effect on the time of an export with cores to spare was not measured. In processor time it misses the aim of a fifth.

| Match | Processor time, before and after | Peak memory |
|---|---|---|
| 5 minutes at 6 Mbit/s | 0.57 and 0.67 s; 0.77 and 0.86 s | 47 MB; 82 MB |
| 2 hours of tiny frames | 1.5 s; 2.1 and 2.6 s | 29 MB; 52 MB |
| 20 hours of tiny frames | 13.9 s; 21.7 s | 29 MB; 94 MB |

Its lists stop growing at about nine hours of one source. `verify` now reads the input and the log a second time, to name their jumps.

**Drawn histories.** Of seeds 0 to 319, one export was wrong and exited with 0: the check did not yet allow for two clocks. It now compares them by the pictures that were written once, and fails that export, which is known issue 7206. Those histories have saved input and its copies, but no log and only one encoder.

**Tests.** `check/tests.rs`, `drawn_exports.rs` and `export_of_the_log_names_no_gap.py`.
