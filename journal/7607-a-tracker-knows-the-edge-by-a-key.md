# 7607. A tracker knows the edge by a key

**Known since** [1900](1900-an-edge-trusts-a-tracker-for-minutes.md). A withdrawn tracker could name false HLS players to the others, and so lease the edge's budget.

**Cause.** Trackers knew nginx by a password, which each of them was shown.

| Option | Verdict |
|---|---|
| A new password after each withdrawal | It needs a new file at the edge each time, and misses a key that expires. |
| One for each tracker | nginx sets headers before it chooses a server. |
| **A client certificate** | A tracker is given only the public key, so it has nothing to keep. |

A tracker asks for the certificate only of a caller that uses the edge's name for it, so no browser is asked. Without that proof the password counts for nothing. The public key follows the tracker's own certificate in its terms.

**Test.** `access/former_tracker_names_false_players.py`, whose control now shows the certificate that nginx's file names.

**Cost.** One more signature in each handshake between nginx and a tracker. Until the edge has its new files, the origin admits all HLS players.
