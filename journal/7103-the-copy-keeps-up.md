# 7103. The copy keeps up

**Found by** the outside check of 0.7.0: `recording` 7, and `limits` 1 and 7. [6303](6303-a-stopped-machine-is-no-queue.md) and the lane for requests had already cured the scripts' takeover and small cap.

| Cause | Fix |
|---|---|
| Only the live lane had a floor, so each brief delay cut the input's copy | The disk counts its input, and the limit returns to three times that rate unless the queue is long or packets are lost. |
| The limit, and each cut, went by what was being sent, which is nothing between two rounds | Both go by the highest rate of the last few seconds. |
| A round trip of idleness followed each second's batch | A batch lasts five round trips at least. |
| A stall or an outage passed for a queue, or for heavy loss | Receipts for what was sent before it are not judged. |
| A limit that was cut on a standby held after its takeover | A live copy that has just begun gets its rate at once. |
| Losses were held against the chunks lately sent, so 1% seemed heavy after a batch's end | They are held against the chunks whose fate is known. |
| A route that became longer was a long queue for up to two minutes | A delay that outlasts 2 s at the least rate is the new base. |

The last two were found by the new unit tests. Loss now halves the limit.

| Seconds of input that the other lacked at the end, one run each | Before | After |
|---|---|---|
| `brief_delays_stall_the_copy_of_input.py` | 23.5 | 1.3 |
| 8 Mbit/s, 300 ms and 1% loss. The later run was on busy cores, and failed its control. | 29 | 4 |

**What failed.** Cutting from the highest of the last three intervals let a thin line's queue reach 435 ms, where 400 is allowed. With the floor alone, the distant pair was still 7 s behind.

**Tests.** `input_keeps_up_through_brief_delays`, `input_keeps_up_between_distant_origins`, `an_origin_that_takes_over_copies_at_once_whatever_its_limit_was_cut_to` and `the_live_copy_soon_resumes_on_a_route_that_has_become_longer`.

**It costs** a queue of up to 100 ms on a line that cannot carry three times the input.
