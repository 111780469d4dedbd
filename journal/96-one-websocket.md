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

## It is put off, not cured

That table is of a shorter storm, and weak tabs then kept back 7% of their uplink, where now they keep 14%. The whole of `tabs.toml` still fails:

| | Seed | `served` | `on_time` | Median join | `wire_cost` |
|---|---|---|---|---|---|
| As shipped | 1 | 0.71 | 0.90 | 10.0 s | 1.85 |
| As shipped | 2 | 0.52 | 0.81 | 13.6 s | 2.07 |
| As shipped | 3 | 0.65 | 0.89 | 15.6 s | 1.83 |
| First packets held twice as long | 1 | 0.58 | 0.78 | | |
| That, later repairs, and a larger reserve at the origin | 1 | 0.39 | 0.55 | | |

On seed 3, `on_time` stays above 0.998 until about 4,800 tabs play, while a generation's median time to be ready climbs from 1.25 to 2.95 s.
Then the swarm collapses, again and again. Those already watching suffer, which breaks the third promise.

With the origin's HTTPS for nothing, that time stays near 1.2 s at 6,000 tabs. So we think the cause is thin seeding: the deeper a swarm
that hangs on a dozen children, the more of its packets are dependent. A tab's wire cost of 1.43 leaves no margin for them.
Left to try: a first contact without TLS, a lighter tab, and better mixing below the origin's children.
The quick way to see it is 1,400 tabs on an origin of 8.5 Mbit/s.
