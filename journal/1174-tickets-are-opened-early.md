# 1174. Tickets are opened early

## The problem

Exchanging a ticket for a pass takes a key agreement, a signature checked and a signature made. All three ran on the role's one thread, beside the video.

| Option | Judgement |
|---|---|
| Exchange tickets on the gateway's threads | The limit of five networks needs one ledger, and a pass names the holder's home, which only that knows |
| A pool that the role hands work to | The role would have to answer later, and keep requests meanwhile |
| **Open the ticket before the role sees the request** | Chosen |

A `Role` may give its driver a `Preparer`, which the socket's own thread shows each datagram. The tracker's does the agreement and the check, and leaves a good result in a small table. The role looks there first.

- A result counts only for the same bytes and cookie, under the same key and issuers, and until the ticket expires. So no answer changes, and the simulator needs none of this.
- Each socket gets one such check. The rest are rationed by the role, as before.

## What is left

The role still signs the pass, checks apps' tickets, and allows 6,000 checks a second. The gain was not timed.
