# 1360. TCP follows UDP

**The problem.** An app leaves a silent tracker after 1.2 to 1.8 s, and first tried TCP at 1.5 s, on whichever server it had reached by then. So [apps with no UDP called the origin](1290-the-check-on-seed-16.md#separate-trackers) beside a healthy tracker.

| Option (only the last was built) | Why not |
|---|---|
| Stay until TCP has had its chance | Every newcomer whose first tracker is dead waits a second longer, though few lack UDP |
| Try TCP after 0.5 s | Two lost datagrams would cost a tracker a handshake, and a distant handshake still ends too late |
| Go back to the first tracker once any socket opens | The origin has had its handshake by then |
| **TCP calls each server 1.5 s after UDP did, whether or not the viewer is still there** | |

A datagram to the origin that never arrives costs it nothing. The first socket to open shows that UDP is blocked, and the viewer goes back to that server.
An app with no UDP whose first tracker is dead now waits 1.5 s longer. A tracker whose handshake takes over 1.2 s still lets one reach the origin.

**What went wrong.** The driver first took UDP for blocked as the socket opened, and the viewer went back only at the end of that turn. A request to the origin in the same turn went by TCP. Both now happen together.

**The list of trackers** reached `/trackers` with the dashboard's figures, once a second. The server now hands it over in every turn, with the objects.
