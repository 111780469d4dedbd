# One WebSocket for each tab, and a panel for the count

**The problem.** The lab charged a tab's HTTP a few hundred bytes. It now simulates TCP and TLS packet by packet. On 2,800 tabs
in 25 s, behind 25 Mbit/s, `served` fell from 0.73 to 0.29 (`b1fe0dc`), because long polling opened a connection for every
announcement. Every figure here is simulated, with one seed, and the core was changing meanwhile.

## Choices

| First contact | Cost to the origin | |
|---|---|---|
| Long polling (until `55275ac`) | A handshake for each announcement, and 250 bytes a message | `served` 0.29 |
| **One WebSocket** | One handshake, and 80 bytes a message | 0.80; 0.86 with [spare connections](97-first-picture.md) |
| WebRTC straight to the origin | About 1.3 kB to open, for 3.4 | Not built: five round trips, and a fingerprint in every link |

A socket for each viewer would be simplest, but no server may hold one. So a tab keeps its own only while it is a newcomer, which is
when it has room to offer. The tracker must still count the others, and know how they fare:

| Counting tabs that have no socket | Against it |
|---|---|
| They announce rarely | At a handshake each, a crowd of 10,000 could do so every ten minutes |
| Neighbours carry their announcements | It needs sealing, and a way to find a neighbour that has a socket |
| **A panel of 1,000 stays, and each other tab is taken to fare as one member does** | Only newcomers, members and those who call can be shed |

The last changes nothing in admission, which still sees one entry for each viewer.

## What a join costs now

At 128 joins a second, returns included, the origin sends about 1.3 MB/s of TCP and 0.37 of STUN: over half of its cap.

We first charged the server all 5 kB of the handshake, and the client 1.9 more. That is more than the scenario format says, and
more than a chain of ECDSA certificates takes. The 5 kB are now shared, 3.1 from the server. The first table is from before that.

Naming fewer parents saves 560 bytes each, and is dear. With the origin's bytes free, twelve gave `served` 0.935 and `on_time` 0.9985
on 6,700 tabs in 60 s, and six gave 0.911 and 0.9953. An overloaded tracker names a tab seven.

## The collapse

The whole of `tabs.toml` then served 0.36 to 0.46. From about 3,000 viewers on, generations took ever longer, until hardly anybody played.

| We guessed | Test | Result |
|---|---|---|
| Tabs in trouble flood the tracker | [Back-off](98-peer-exchange.md) | Still collapsed |
| TCP crowds the stream out at the cap | Strangers leave it half of the burst, as the real driver's do | Still collapsed |
| Too many are let in | New upload counts after 3.5 s, not 2.5 | Still collapsed |
| Too few children, or the wrong ones | Thinner or thicker leases; vacancies only for the strong | Still collapsed |
| It has to do with joins at all | 1,400 tabs, an origin of 8.5 Mbit/s, and HTTPS for nothing | **Collapsed too** |

So joins only left the stream a small origin, with about eleven children. The waste was dependent packets, 14 to 19% of all. Those
children serve late repairs ahead of their pushes, like anyone, but their pushes are the only copies of what the origin sent them.
When some were held up, the others' few dimensions flooded the swarm and used up every lease. Then everybody was late, and asked for more.

| 6,700 tabs in 60 s | `served` | `on_time` | Wasted |
|---|---|---|---|
| Everyone gives late repairs 10% of the uplink, not 30% | 0.843 | 0.967 | 15% |
| **The origin's children give them no priority** | 0.885 | 1.0000 | 6% |
| Both | 0.891 | 0.9985 | 11% |
| Both, and a generation's first packets are held twice as long | 0.918 | 0.9998 | 8% |

The rule about vacancies stays, though it was not the cure: before it, a slot went to whoever called first, measured or not.
