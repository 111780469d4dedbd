# More drawn sequences

We ran about 4,100 of [the drawn sequences of faults](347-sequences-of-faults.md), and traced the seven that failed.

| Seeds | What happened | Now |
|---|---|---|
| 3491 | Every viewer with peers was in a rendition that the next origin lacked. All stayed dark. | Fixed |
| 928, 2327, 3411, 4063 | The origin's feed had a gap with a keyframe in it. Viewers played on after the gap, and then went back to the other origin's copy of that keyframe, by up to 0.8 s. | Fixed |
| 786, 1133 | The origins had never heard each other, and their feeds were 1.5 s apart. Viewers went back by about a second. | Open |

**The rendition.** An origin says that a rendition has gone once it has been on air for 3 s, and it took itself to be off air whenever its newest generation was 2 s old. But with no children it holds each keyframe back for just that long.
So it never said so, and never got a child. The hold is now allowed for. We know of no cost.

**The gap.** A viewer allows for a keyframe that it missed after a skip of its own, but did not after a gap in the origin's feed, which skips no number. It now does so when two generations are dated 0.4 s or more apart.
That costs a keyframe interval if a takeover comes at a keyframe within 0.4 s of such a gap. A shorter loss cannot be seen in the dates, and can still repeat about half a second.

**What is left.** In seed 1133 no viewer and neither origin ever saw one keyframe from both feeds, so nothing could have shown the lag. In 786 a later keyframe's name might have, had the viewer waited for it. We did not try that.

**The tests** are the last in `crates/proto/tests/hostile/renditions.rs`, and the last three in `failover_feeds.rs` beside it, of which two are expected to fail.
