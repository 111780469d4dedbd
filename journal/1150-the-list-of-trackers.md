# 1150. The list of trackers

## The problem

Only the link named trackers. None could be added on air, and viewers went on calling those that had stopped.

## To those who are watching

| Option | Verdict |
|---|---|
| The whole list in keyframes' manifests | Signed fields have 255 bytes, and 180 may be taken already |
| A version in manifests, and the list from a parent | A new request, and viewers on HTTP have no parent |
| **One entry in every fifth manifest** | No message is added. Four trackers are told in 3 s, for about 30 bytes each |

A viewer drops a tracker only once it has seen a whole list without it. The price is that a name has at most 48 bytes: we began with 100, and other signed fields took the room.

## To newcomers

The first picture must not wait for a file, and a page opens its socket before its core has come. So nobody waits:

- A page from the origin or the edge has the live trackers written into its link, and is cached for 3 s.
- Any other calls one of its link's trackers at once, and fetches `/trackers` from the edge meanwhile. An app fetches it only after 0.5 s of silence.
- A server sends the list, in place of an answer, to a newcomer whose own is older. That costs a round trip, so the only tracker does not.

We considered having the first script wait for the file. It would spare the origin a handshake for each page whose link names no tracker, but it costs every first picture up to three round trips.
So such a link still brings each browser to the origin once, and the guide says to name a tracker.

Each viewer orders trackers by rendezvous hashing, so that a new list moves only those who must move.

## Order

A list's version is the origin's epoch and a serial, which needs no clock. We nearly missed that a standby started later has the higher epoch without ever broadcasting. Its list would have outranked the active origin's for ever, so a passive origin publishes none.
