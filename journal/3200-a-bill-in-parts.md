# 3200. A bill in parts

**Found by** our own reading (journal 2353), and a lead from an outside check.

| What happened | The bill kept | Now |
|---|---|---|
| One of two origins returned on an old disk | 28% | 100% |
| On an empty one | 0% | 100% |
| Under `serve`, a standby was promoted and another joined | 64% in the API, and 126% in `report` | 99% |
| A standby was made from a copy of the first server | 66% and 130% | 99% |

**The causes.** A plain origin's part was on its own disk alone. Under `serve` there was one summary for each side, merged by taking the larger, so two servers that counted on one side hid each other. `report` added folders up without knowing what they shared.

**The fix.** Each process counts into a part of its own, with a random id. The list of matches, `bill.json` and `report` all merge parts by id. Two plain origins tell each other their parts once a second, by a sealed call. No origin waits for that, since a bill must not keep a match off the air.

| Option (only the last was built) | Against it |
|---|---|
| Whoever has a role goes on with that role's summary | An origin on an old disk would have to wait for the other, or lose what it counts meanwhile |
| An id for each folder | A copy has the same id, and so has an old disk |
| **An id for each process** | The list grows. From 32 parts on a side, a process goes on with one at random |

The manual says to delete `bill.json` to begin again, and the other origin would now give it back. An empty file beside it tells a deletion from a lost disk, and a deletion voids that side's parts on both.

**The costs.** One small call a second each way, once a match has begun. A standby now saves a bill too. The list of matches gains about 300 bytes for each restart in a match. During an upgrade, a server of release 0.5 does not show the other's new parts.

**The tests** are `an_origin_on_an_empty_disk_gets_its_bill_back_from_the_other`, those in `bill/`, `hls/lost_disk_loses_part_of_the_bill.py` and `serve/replaced_standby_shares_a_summary.py`.
