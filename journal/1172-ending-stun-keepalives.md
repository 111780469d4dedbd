# 1172. Ending STUN keepalives

## The problem

Chromium asks for its address once for each peer connection, and again 10 s after every answer. Left unanswered, it sends that keepalive nine times. So a join brought about 300 requests, and one thread read them all.

## What ends them

One Chromium 156 kept three connections open for 46 s, each with a STUN server that answered the first request.

| The server's reply to a keepalive | Requests | The connection after 40 s |
|---|---|---|
| None | 10 | Open |
| The address | 5, and no end | Open |
| **A success with one unknown attribute that must be understood** | **2** | Open |

RFC 8489 has such a transaction fail, and Chromium schedules nothing after it. The reply is 24 bytes.
Up to 0.5% of the cap, and about 1,000 a second, keepalives still get the address, since one may be a new connection on a reused port.

| Not chosen | Why |
|---|---|
| Dropping them in the kernel | A keepalive has the same bytes as a first request, and an unprivileged filter keeps no state |
| A port that changes every few seconds | Firewalls would need a range |

In storms of 20 s, requests for each join fell from 175 to 62. **That saves the server less than it seems.** On one machine a reply costs about 9 µs, since the receiver's kernel work is charged to the sender, and reading a request about 1.
At 1,400 joins a second, STUN took 0.85 cores before and 0.88 after. What it saves is the network's and the kernel's work of receiving, which a storm charges to the crowd.

## A socket for each core

The port's steering program hashes the source address, so each thread remembers only its own callers' ports.

**What failed.** With four such threads and 7,500 offered a second, 464 got in, against 995 before. For each request, each thread asked under the admission lock whether the address was known, and the thread that accepts waited behind them.
Callers who were not refused promptly went on asking for STUN: 80 requests each, against 35. The known addresses now have 32 locks of their own.

While callers are refused, an unknown address's first request has a budget apart, of 20,000 a second, since one answer tells a page to back off. Their other requests share 5,000.
