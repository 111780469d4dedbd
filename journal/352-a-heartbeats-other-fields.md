# A heartbeat's other fields

**How it showed.** By reading: a heartbeat's MAC covered only its fixed part. In a test, somebody on the path then raised `durable_frames` and set `has_input`. The standby never took over from an origin that had lost its feed.
Dropping heartbeats cannot do that. A false `keyframe` could likewise have had video repeated or left out.

**The fix.** A second MAC covers the extension fields too. The first has to stay as it is, so that a pair can be upgraded one origin at a time.

An attacker could then take the second off, and pose as 0.3. So the fixed part must say that there is one, and it has no spare bit that 0.3 would keep. We use the last byte of the stamp, which is now always 0.

| Option | Why not |
|---|---|
| Change the one MAC | A mixed pair would not hear each other, and both would broadcast |
| Remember that the partner has sent the second | Whoever is there from the start takes it off every heartbeat |

**The cost.** A heartbeat is 18 bytes longer. One in 256 of those from an origin of 0.3 seems to lack its second MAC, and is ignored. The two extension fields of such an origin can still be altered.

**The tests** are `altered_heartbeats_do_not_hide_that_the_origin_has_lost_its_feed` and the one after it, in `crates/proto/tests/hostile/failover.rs`.

**Later.** A field that has its default is not written. So with every extension taken off, both MACs were of the same bytes, and the first could be copied into the second.
Somebody on the path could thus make an origin seem to have no feed and no progress. The second now covers the first as well. The test is in `crates/proto/src/origin/stream/heartbeat_key.rs`.
