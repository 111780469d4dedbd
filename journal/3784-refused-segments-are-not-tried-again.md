# 3784. Some refused HLS segments are not tried again

**Found by** the ninth outside check. It is **not fixed**, and no fix has been tried. `export` and `verify` name each of these holes.

| Fault | Cause |
|---|---|
| One segment is still refused when the next is served | A backlog gets one pass |
| The last segments before `EXT-X-ENDLIST` are refused | Only a later entry starts a retry |
| A new playlist's only entry is refused | There is no earlier entry to go on from |
| The origin is killed amid a backlog | It goes on after [the newest saved segment](3780-a-kill-amid-a-backlog.md) |

**Test.** `refused_hls_input_is_not_tried_again.py`, which is expected to fail.
