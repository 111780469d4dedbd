# 3784. Some refused HLS segments were not tried again

**Found by** the ninth outside check. `export` and `verify` named each of these holes.

| Fault | Cause | Fix |
|---|---|---|
| One segment is still refused when the next is served | A backlog got one pass | It is tried every half second for 30 s. Those after it are saved early meanwhile |
| The last segments before `EXT-X-ENDLIST` are refused | Only a later entry started a retry | Once no entry has come for twice the last one's length, the server is asked for the last two until it has one, for up to three minutes |
| A new playlist's only entry is refused | There was no earlier entry to go on from | The backlog can begin with a missing entry |
| The origin is killed amid a backlog | It went on after [the newest saved segment](3780-a-kill-amid-a-backlog.md) | It goes on after the last that was saved in its turn. `export` keeps early entries across sessions, and puts each where its number belongs |

To order parts, a label now says which part of its segment it is, in spare bits of its flags. No release wrote labels.

**The cost.** After a segment that never comes, 30 s of the track is saved twice and held in memory, up to 128 MB. A restart fetches again what was saved early.

**Tests.** `refused_hls_input_is_not_tried_again.py`, and those in `saver_tests.rs` and `saved_tests.rs`.
