# 2600. A lagging encoder's backlog was dropped

Found by the outside check of 0.5.0, U8. [Journal 1717](1717-hanging-up-for-nothing.md) had mended only very thin links. On one that carries 80% of the rate, 720 pictures were recorded in a minute, where 1,140 can be.

**Cause.** The origin hung up so that viewers would get the present, though the backlog was the only copy. It did so too for any second connection, whatever that held.

| Option | Judgement |
|---|---|
| Close our side first, and read on | Not built. It saves what is in the sockets, and not what is in the encoder. |
| Hang up only on one that keeps level, and so seems to hold nothing | Not built. A backlog that is paced at real time sends the same bytes at the same times. |
| **Keep it until it has reached what another encoder holds** | Loses nothing, whatever the link does. |

**Fix.** The last. The change is the planned one by which a backup yields, and the reserve keeps as much more as the lag. `--drop-late-encoder` is for those who would rather have viewers than the recording.

**Tests.** `the_backlog_of_a_link_that_is_a_little_too_thin_for_a_minute_is_recorded`, `a_late_encoder_stays_on_air_until_it_has_sent_all_that_its_successor_lacks` and `slow_encoder_link_plays_old_video.py`.

**Cost.** With one encoder that stays over 6.4 s behind, viewers have no picture until it catches up, or the operator restarts it or starts another. A reserve holds 32 MB, so it cannot relieve one that is further behind than that.
