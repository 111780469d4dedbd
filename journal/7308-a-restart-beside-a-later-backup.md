# 7308. A restart beside a backup with more delay repeated video

**Found by** the outside check of 0.7.0, connectors 1. A lone origin restarted, and its backup encoder called first. With 4 s more delay, viewers were given up to 82 pictures twice.

**The cause.** Which encoder had been on air was known only in memory, so the first caller went on air with no joint.

| Option | Verdict |
|---|---|
| Put the first caller on air, and skip `--max-feed-lag` | Not built. Every other restart would cost 8 s, though the main encoder is back in a moment. |
| Line it up with the end of the saved input | Not built. That needs 10 s of motion from the caller, so it is no sooner than the skip. |
| **Hold any other encoder in reserve until its skip is over** | Chosen. The one that was on air goes on at once if it returns meanwhile. |

**The fix.** `on-air-N` in the data folder has the role and the feed's name of the encoder on air. It counts for 30 s after the last saved input.

**The cost.** If the main encoder is lost with the origin, viewers skip `--max-feed-lag`, as at any change that cannot be measured.

**What stays.** Two encoders that are both unmarked, and not behind `send`, cannot be told apart.

**Tests.** `after_a_restart_another_encoder_waits_for_the_one_that_was_on_air_and_then_repeats_nothing`, and `restart_with_a_later_backup_repeats_video.py`.
