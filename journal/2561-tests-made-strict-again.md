# 2561. Tests made strict again

**Found by** the outside check of 0.5.0, in its review of the tests.

| Row | Now | Result |
|---|---|---|
| T2 | The opening gets one visit, and its hand-over is always judged | 24 of 24 passed, at a load of 55 to 75 |
| T19 | `deaf_log` requires that the real folder exports all that it did before its disk filled. The audit's `ailing` is unchanged | Kept |
| T23 | All who had old video before a takeover must have it afterwards. Each seeker must see 15% of its frames, and 75% if the cap and the budget have room | With room they see 24 to 57%, which is known issue 2516. At the case's own cap, 91% of that is in use |
| T24 | HLS players may wait 9 s at a takeover | Earlier runs took 5.4 and 5.6 s, and the broken one 29 |
| T26 | Unchanged: `load.finish("signals")` is its control, and reports `STALE` if no signal arrives | Refuted |
| T27 | `make test` runs 25 more cases that guard against loss and wrong answers | Each passed on a busy machine. Those of `serve/`, and those that mount disks, need real root |
