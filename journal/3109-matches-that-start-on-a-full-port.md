# 3109. Matches that started on a full port shared 128 descriptors

Listed by the outside check of 0.5.0, U9, from reading. No recording was ever seen to fail.

**Cause.** A match's descriptors were reserved only once it ran, and strangers' connections that were already open stayed so.

**Fix.** They are reserved from when it is added, within the half of the hard limit that streams may have. Closing connections at the kick-off was not built, since those may be viewers'.

**Tests.** `idle_connections_leave_the_descriptors_that_idle_streams_will_need`. In `matches_start_on_a_full_port.py`, 30 matches now reach 762 descriptors of 1,024, where they reached 976.

**Cost.** Under a low hard limit, each idle match leaves room for 22 fewer connections.
