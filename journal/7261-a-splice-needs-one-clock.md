# 7261. A splice needs one clock

**Found by** a tester's check of 43369e0f. 0.7.0 did not have it.

**How it showed.** A lone origin behind `send` came back with its clock 60 s behind. A clip by a date from before the restart had another moment, and exited with 0. With the clock an hour ahead, a whole export called that hour "not recorded".

**Cause.** The [splice](7201-a-resend-is-known-by-its-bytes.md) made one session of two that had different clocks. It held the later one at a single date until its clock caught up, and that looked like a backlog, so all before it was dated back.

| Option | Judgement |
|---|---|
| Shift the later session's dates | Not built. The records do not tell the step from the outage, so the dates would be wrong by that. |
| **Do not splice across a step** | Chosen. A resend begins within 35 s of the last saved read. One that is dated later, or over 1 s earlier, stays a session of its own, as in 0.7.0. |

**Cost.** After such a step the resend is matched by timestamps, which can repeat it if the codec needs ffmpeg or the timestamps have jumped. A smaller step passes for a longer or shorter outage. Both are known issue 7261, by reasoning: neither was run.

**Tests.** `sessions_stay_apart_if_the_clock_was_set_between_them` and `clock_step_behind_send_misdates_an_export.py`.
