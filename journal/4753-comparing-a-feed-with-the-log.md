# 4753. Comparing a feed with the log

**The problem.** Two encoders that neither [names](344-knowing-a-keyframe-by-its-content.md) nor sizes line up were [taken to be 30 s apart](4052-three-guesses-removed.md), unless `--max-feed-lag` said less. So a takeover skipped 30 s, or repeated whatever that option understated.

**The design.** The standby now has the origin's log. It looks for its own last 10 s in the last 40 s of that, with [the comparison that lines up a backup encoder](3102-a-loop-lined-a-backup-up-wrongly.md).

| Choice | Why |
|---|---|
| It compares every 30 s, and not at the takeover | To decode 50 s takes seconds, which a short `--max-feed-lag` does not have. It runs only while nothing else shows the lag. |
| The answer can lengthen the skip, but not shorten it below 8 s or the option | It may be of a film that each encoder had of its own, before the match. |
| Picture or sound alone will do | Two encoders may have other commentary, or other lip sync. |
| No answer is not a lag of zero | A slate says nothing of what follows it. The last answer stands until either source changes. |

| One run each of real programs, with frames that are padded to one size | Before | Now |
|---|---|---|
| The standby is 14 s later, and is told 2 | 296 pictures twice | None twice, and 1.0 s skipped |
| It is 2 s later, and is told nothing | No picture in the 26 s that were watched | 7.4 s skipped |

## When nothing shows the lag

There is no answer without ffmpeg, after only a slate or a loop, or before the two have some 5 s of video in common. We first went on believing `--max-feed-lag` there, which left a wrong answer behind an option. Live play skips whatever it is unsure of, so each guess has gone.

| Case | It was taken to lag by | Now |
|---|---|---|
| Unlike encoders, and no answer | The option, or 8 s if their last keyframes had only just begun to differ | 30 s |
| It has never heard the origin | 8 s, by its viewers | 30 s |
| A silent slate, and no way to go on from the log | The least that fits, if the origin had had nothing new for 11 s | The most that fits, up to 30 s |
| The same, going on from the log | The least that fits | The difference between the two origins' dates for the log's last bytes |

**The cost** is that skip. The dearest is one encoder and a standby that was started only after the origin had died: those who were watching wait up to 30 s, where they waited 8. A feed that is over 30 s late from its first frame is [among the limits](../docs/limits.md#what-no-program-can-tell). The comparison's cost in processor time was not measured.

The code that lines feeds up by names and sizes stays. It needs no ffmpeg, and skips less where it works.
