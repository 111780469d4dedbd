# 1133. Passes from trackers

## The problem

A ticket was sealed to the stream's key, a pass was signed with it, and one table counted a ticket's five addresses. A tracker may have none of those, and the origin may do no work for each viewer.

## The key

| Option | Verdict |
|---|---|
| Trackers forward tickets to the origin | 6,000 a second for the whole broadcast. Not built. |
| One key for all trackers, named in the signed time | Passes stay short. But one theft opens every ticket, and a settled viewer never hears that the key has changed. Not built. |
| **A key for each tracker, with the origin's signed delegation inside each pass** | Built. A pass grows by 103 bytes, and checking one takes three signatures in place of two. |

The tracker makes its key, which never leaves the process. A delegation lasts five to ten minutes, and its passes for an hour more.
Shorter would have viewers call too often: at this life 2,000,000 of them renew about 650 times a second. A parent checks the delegation only when a child connects, so a renewal breaks no connection.

A viewer has no wall clock, so it must have the signed time before it seals a ticket to a delegated key. Otherwise a key stolen last year would do. That adds the tracker's round trip to the origin to a paid join.

A pass could be withdrawn sooner if manifests named withdrawn keys. That is not built: a thief can watch for at most 70 minutes more, which one bought ticket would also allow.

## Five addresses

| Option | Verdict |
|---|---|
| A table at the origin | Its work and memory grow with the audience. |
| The viewer chooses its tracker by a hash of its ticket | A sharer chooses otherwise, and an honest viewer must be free to, when that tracker is down. |
| Every tracker tells every other | Each keeps the whole audience, and a race lets in five at each. |
| **Two keepers for each ticket, by rendezvous hashing** | Built. A tracker's work is about three times its own viewers', and one keeper outlasts any one arrival or loss. |

The reply is held until both keepers allow it, so a race gains nothing. A keeper that is silent for a second is no longer waited for: keeping buyers out is worse than letting a sixth address in.

## Cost

Opening a ticket made the same key agreement twice, and now makes it once. `auth/ticket_checker.rs` has the agreement, the check and the signature, and keeps no state, so it can be moved to other threads.
