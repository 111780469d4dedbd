# 1362. A restart keeps the clock

**The problem.** After a restart, viewers in the swarm get [the time through their parents](1111-the-time-through-parents.md). A viewer on HTTP alone has none, so each called a tracker before it could play.

| Option (only the last was built) | Why not |
|---|---|
| The time through the edge | An answer that a cache shares holds nobody's nonce |
| A tie to the last date in the log | Video would seem older by the whole outage |
| A tie by the wall clock | Promise 2 would rest on NTP |
| **A tie by the machine's monotonic clock** | |

Two processes of one boot count by the same clock. So a run writes down when its own count began, in the file `clock`, and the next signs the difference as [an ordinary tie](1110-tying-the-standbys-clock.md). It is exact, and the wire is unchanged.

The file is believed only if its hash, the boot's id, the terms and the wall clock's lead all agree. The last is for containers, which share a boot but may each have an offset. Otherwise viewers ask, as they do after a reboot.

The simulator gives each run a new clock, so its restarts are still reboots.
