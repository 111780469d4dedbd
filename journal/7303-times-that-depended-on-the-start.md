# 7303. A picture's time depended on when its reader had started

**Found by** the outside check of 0.7.0, reports 2 and 5. Once FLV's timestamps had wrapped or begun below zero, an origin that restarted behind `send` took the video for 16,777 s old. Once those of MPEG-TS had, a takeover skipped up to 2 s.

**The cause.** Both readers counted wraps from their own start. FLV's added 2^24 ms from then on, which only ffmpeg needs, and `send` reported that time.

**The fix for FLV.** Its 2^32 ms are exactly 45 periods of 2^33 ticks, so its own times are unbroken on our clock, and everything but ffmpeg's feeder uses them. That one shifts only the minute before the wrap and the group across it.

| For MPEG-TS | Verdict |
|---|---|
| Let the chunks' times go back at the wrap | Not built. It needs no state, but gives every viewer a jump once a day. |
| **At each keyframe, take the count from the log, if that is within ten minutes of the feed but for whole wraps** | Chosen. A restarted origin has read its log's end, and a standby follows the other's. |

Trying the wrap with sound 0.3 s out of step showed 13 to 15 of its frames lost, from the export too: the packager took them for 49 days away from their pictures. It now counts FLV on past the wrap, and takes that count from the log in the same way.

`send` also dated a keyframe by timestamps that had jumped since, so a jump of 60 s made a resend seem that much older. It now settles those dates at the jump.

**The cost.** A ladder's ffmpeg is replaced twice at FLV's wrap, and not once.

**Tests.** `a_pictures_time_in_flv_does_not_depend_on_when_reading_began`, `a_reader_that_began_after_mpeg_ts_wrapped_counts_that_as_the_log_does`, `no_sound_is_lost_at_the_wrap_of_flv_and_a_later_reader_counts_that_as_the_log_does`, `a_jump_in_the_timestamps_does_not_make_what_came_before_it_older`, `takeover_skips_once_timestamps_have_wrapped.py` and `restart_behind_send_goes_dark_if_timestamps_passed_zero.py`.
