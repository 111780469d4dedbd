# 1715. RTMP's aggregates were dropped

Found by the second outside check of 0.5.0. Video that a relaying server sent in aggregate messages was neither played nor saved.

**Cause.** That type of message was ignored.

**Fix.** Its messages are published, timed from the aggregate. One that is cut short ends the connection.

**Test.** `the_messages_in_an_aggregate_are_published_from_its_own_time_on`, and `rtmp_aggregates_are_dropped.py`.

**Cost.** None is known.
