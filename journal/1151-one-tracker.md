# 1151. A viewer calls one tracker

## The problem

A browser opened sockets to the origin, the standby and two trackers, and asked two of them for STUN. With four trackers the origin still had every handshake.

## When it moves

| Cause | After | To |
|---|---|---|
| A socket is refused, or the site's policy forbids it | At once | The next |
| Silence | 5 datagrams and 1.2 s; by TCP, 3 and 3 s | The next |
| Answers, but no first time | 5 s | The next |
| Turned away | 8 s, doubling | The next with a weight |
| It is at a spare or the origin | 10 s, doubling | Its first choice. If it lives on a lease, only from the origin, and to one that is new to it |

Each wait is up to half as long again, by viewer. A browser that has stopped announcing moves without a word, or a tracker's death would cost a handshake for each of its viewers.

## The standby

If nobody called the standby, it would take over with no children. So the origins' children still announce to it, and so does all of an audience under 1,000 that has no separate tracker.
A standby that hears only the strongest would find room in a full swarm, for any newcomer whose request to the active origin was lost. So those few say that they are few, and it then admits nobody until it has taken over.

## STUN

Requests from one connection in 50 s, on real browsers:

| The server's reply to a reminder | Chromium | Firefox |
|---|---|---|
| None | 10 | 1 |
| An answer | 5, and for ever | 1 |
| An error | 6 | 1 |
| None, and the page removes the server with `setConfiguration` | 10 | 1 |
| An answer with unknown attribute 0x3fff | 5, and for ever | 1 |
| **The same with 0x7fff** | 2 | 1 |

So a page cannot stop reminders, and a server can. The page's part is to ask one server, which halves the requests where there were two. It adds a second for 30 s after a connection has had no answer.

## What went wrong

- We first believed a viewer's own tracker about which parents are relays. A test of a lying tracker refused that, and relays still prove themselves.
- The active origin's word on the standby was first taken after the choice of whom to ask next, and never by a queued viewer. `an_origin_whose_uplink_cannot_carry_the_stream_is_replaced` then left one or two of twelve viewers not playing. It passes with the word taken first. We did not trace the steps between.
- A request that was meant for the passive origin went to a lone origin instead, and moved a lease back to a dead edge. Its test passed on the usual draw, and failed on five of eight.
- A tracker's memory seemed to grow by 27% between one minute and five. It now keeps the dashboard's sample, which remembers leavers for five minutes, in 512 prefixes at most.
