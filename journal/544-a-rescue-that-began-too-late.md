# 544. A crowd that stepped down could not start where it had left off

**How it showed.** When a long busy scene sent most viewers to a lower rendition at once, some swarms played only 96 or 97%. [Journal 245](245-stepping-down-together.md) has the earlier work.

**The cause.** A viewer steps down once it is 3.5 to 5 s behind. But the new rendition started as a newcomer does: from no keyframe older than 4.7 s, and only once nothing older than 2.9 s was missing.
So it passed over the keyframe that the picture needed next, or held it back until the old rendition had skipped.

**The fix.** For such a step, both limits are 90% of the greatest age at which anything is played.

These are the twelve hardest swarms of the soak, simulated with three draws each:

| | Mean `on_time` | The worst | Under 0.99 | Mean `quality` |
|---|---|---|---|---|
| Before | 0.9950 | 0.962 | 4 of 36 | 0.777 |
| **Both limits raised** | 0.9961 | 0.987 | 5 of 36 | 0.773 |
| Only the first, to 85% (two draws) | 0.9935 | 0.956 | 5 of 24 | |
| Neither, and viewers step down 0.75 s sooner (one draw) | 0.9944 | 0.982 | 1 of 12 | 0.715 |

**Left.** The worst misses are a third as deep, but there are as many. In the one that we traced, the lowest rendition's own viewers also skipped while the crowd arrived.

**Test.** `a_viewer_that_steps_down_from_far_behind_starts_at_the_keyframe_that_its_picture_needs`, in the core.
