# 743. An origin whose HTTP alone fails

**How it showed.** No viewer had peers, and the origin answered by UDP but its objects did not get out. Viewers stayed dark for good beside a healthy standby.

**The cause.** The origin said that it was [deserted](583-an-origin-that-reaches-nobody.md) only if nobody asked it for a lease, and these viewers went on asking.

**The fix.** Each request already says how much its viewer has fetched. An origin with no children now also says that it is deserted if for 26 s nobody has shown half of the stream, and for 8 s some have shown less.
A starving viewer asks every second, and one object more or less would then decide. So such reports are added up until they cover 15 s.

**The cost.** An audience whose own connections are all too slow can have the two change places, four times more seldom each time. Anyone who gets the stream prevents that, and so can a liar.

**What is left.** The takeover needs 30 s or more, and came within 60 s in the tests. There is none while the origin has a child, or brings its viewers over half of the stream.

**The tests** are `an_origin_whose_objects_alone_do_not_get_out_is_replaced` and the next, in `crates/proto/tests/hostile/failover_delivery.rs`.
