# 3930. A takeover during a change of encoder repeated video

**Found by** the tenth outside check. The origin had the main encoder, and both origins had an unlike backup with 2 to 4 s more delay. The main died. While the origin waited for the backup to catch up, the standby took over, and a viewer with no peers played 14 to 40 pictures twice, in 8 of 9 runs.

**Cause.** The origin named the backup's first keyframe, which the standby had too, so the lag became zero. The standby applied that to what the origin had sent before, from the main, and began at a keyframe that viewers had passed.

**Fix.** A takeover never begins before the first shared keyframe that follows one of the other's that we have not had. That keyframe has already come, so no takeover waits for it.

| Option | Verdict |
|---|---|
| Keep the earlier lag until the other has sent video of the new encoder | Not built. Where that lag is unknown, it would skip 8 s, though the shared keyframe says where to begin. |
| **Begin at that keyframe or later** | No picture twice in 9 of 9 runs, and the standby begins at the first keyframe after the main's last picture. |

**Tests.** `a_takeover_as_the_origin_changes_to_the_standbys_later_encoder_repeats_nothing` and `ingest/takeover_during_a_change_of_encoder_repeats.py`. The paired comparison showed no difference in three sets with a standby.

**Cost.** The standby cannot tell another encoder's keyframe from one that was damaged, or that it forgot at a reconnection. If the origin stops publishing just before one of those, the takeover can begin a keyframe or two later than it had to. That was not measured. The takeover itself still happens, though the origin is well.
