# Limits that bind only when others want the same thing

## The problem

Hundreds of phones share a carrier's address, and an office has one. Every limit for each prefix was written against an attacker, and most
held a prefix to a fixed part of something even when nobody else wanted the rest. We went through all of them outside the swarm's own rules.
The aim is max-min fairness: anyone may have what is free, and when it runs out the heaviest user gives way.

| Limit | One prefix could have | Now |
|---|---|---|
| TCP connections, and so WebSockets | Three eighths, and at most 4,096 | All, up to 8,192 |
| Unacknowledged bytes, which limit distant downloads | Three eighths | Three quarters |
| The strangers' budget: the page, signalling, STUN | 89% of what many prefixes get | 97% |
| New connections and reading, while the prefix downloads | Throttled, and its SYNs dropped | Not affected |
| Checks of tickets and passes | 200 a second, of 6,000 | All, if they are good and distinct |
| Requests to nginx at the edge | A third | All |
| The core's handshakes | No limit for each prefix | The same |
| The RTMP port | Already max-min | The same |

## Connections

[Journal 152](152-a-share-for-each-prefix.md) kept room for others by refusing early, and noted that dropping a connection of the heaviest prefix
would be fairer but needs an index. It now has one. When the table is full, a caller displaces the newest connection of the prefix that holds most.
The newest has least to lose, and lease holders' connections are old. If nobody holds more than four, callers wait in the kernel's queue as before.

Under a cap of 12 Mbit/s the origin allows 5,000. Of 4,500 WebSockets from one address 1,875 used to stay open, and now all do.

**The cost is that one attacker can now fill the table, as a few prefixes always could.** Under `unread_downloads` the origin used 61 MB and
0.3 cores before, and now 125 MB and 0.35. Other browsers were served in 0.4 s before, and now in 0.9 s.

At first it used 0.41 to 0.51 cores, and **two runs of four broke the audit's limit of 0.5**. A profile showed 5,000 waiting connections each asking the budget
eight times a second. The longest wait between tries now grows with the number of connections, so that all of them together ask about 8,000 times a second.

**One fixed limit stays.** We first removed the 4,096 for each prefix altogether. But under a cap of 160 Mbit/s the table has 65,536 places, and stalled downloads
in all of them would take about 1.3 GB. Memory is not something that can be given back once the process has been killed for want of it. One address that
opened WebSockets for 25 s had 4,121 and cost 48 MB under the old limit, 19,902 and 139 MB under none, and 8,236 and 75 MB under the 8,192 that we chose.

## Unacknowledged bytes

These cannot be taken back without resetting a connection, and an honest crowd returns them within a round trip anyway. So the old share stands, and
a prefix may borrow beyond it while no other has been refused for a second. Once another is, the borrower gets nothing new, and any of its connections
that has still not acknowledged after a second is reset. The last quarter stays for prefixes that hold nothing.

By arithmetic, one address could fill the budget with downloads up to a round trip of 130 ms before, and now up to 240 ms. The audit's network
has no delay on that path, so only a unit test covers this.

## The budget

A heavy prefix stopped an eighth short of its class's ceiling, so that lighter ones found room. The margin is now 3% of the budget times the
square root of the prefix's share. The root keeps a margin of a packet or two for each of many small prefixes, which a smaller linear one would not.

Downloads also counted towards the test by which a prefix's SYNs are dropped and its requests left unread. That test is for floods of connections,
so a prefix now has one meter for downloads and another for the rest.

250 browsers that each load the page, ask STUN and open a WebSocket, under a cap of 200 Mbit/s, one run each:

| All had joined after | From a prefix each | From one address |
|---|---|---|
| Before | 6.1 s | 7.2 s |
| After | 6.1 s | 6.8 s |
| After, with a pause between the two crowds | 6.0 s | 6.4 s |

The first two rows flatter the first crowd, which finds the budget's meters empty. The audit's `crowd_of_browsers` has the pause.

## Tickets

The limit of 200 a second was there to save the processor from forgeries. It now counts only checks that were wasted: those that fail, and those
that repeat one of the same second. An honest crowd wastes none. Under `forged_tickets` the origin used 0.22 cores, where it had used 0.25.

Two holes are left. A forger inside a carrier's prefix still uses up that prefix's checks, as it did before. And someone who has paid can collect
thousands of passes and show them by turns, which costs the origin up to the three quarters of a core that many prefixes always could.

## nginx

`limit_req` can say "this limit and that one", but not "or". We first meant to catch the refusal with `error_page` and try a second limit, but nginx
limits each request only once. So an address that is over its third goes to a location that asks a small server on loopback, by `auth_request`. That server
draws on the same budget with half of the burst, so it lends only while the budget's bucket is nearly drained, and those within their thirds go first.

Viewers all ask for an object at the same moment, so the burst has to hold one round of requests for the borrower and another for everyone else. It grew
from 8% of ten seconds' requests to 12%, and the steady rate fell from 92% of the budget to 88%.

| Under a budget of 1 Gbit/s, one run each | Before | After |
|---|---|---|
| 250 viewers behind one address: requests refused, of 10,250 | 4,651 | 0 |
| One address asks for twice the budget: others' requests refused, of 8,200 | 0 | 0 |
| What that address got | 5,599 | 7,828 |

## What is left

Max-min fairness is among prefixes. When something does run out, a carrier's three hundred viewers still get one share between them.
The core's handshakes have no shares at all: one prefix that has proved its address competes on equal terms for each handshake.
