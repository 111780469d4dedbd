# 6250. What filled a small origin's room for joins

**The problem.** `phones` served 0.87 to 0.94, where it had served 0.99 before [cards](5100-cards.md). All figures are simulated, but for the test in real browsers that is named below.

We suspected three commits. But the slowest all waited for a connection, so we counted the origin's bytes by kind, and did not bisect. It has about 1,850 kB for joins in ten seconds, in which 125 browsers come. On seed 2:

| kB in ten seconds | From 10 s | From 60 s, when nobody new comes |
|---|---|---|
| First connections that were let in, a count | 93 | 21 |
| TLS handshakes | 518 | 625 |
| Replies' headers and acknowledgements | 490 | 437 |
| STUN | 311 | 390 |
| Introductions | 225 | 117 |

So a join cost a little more than there was, and **those who were watching then kept the budget full by themselves.** Newcomers back off for 16 s, and they do not.

- A phone replaces a parent every two or three seconds, through its neighbours. Both ends of each such call asked for STUN, in both versions of IP.
- A POST's reply costs 250 bytes besides its datagrams, and a tab that announces also listens. Neither was laid to proven requests, which bound the load. So a full tracker often did not say that it was overloaded.
- A POST that overtakes a held one needs a second connection, and the first was closed 3 s later.

## What was tried

`served` on seed 2, and on seed 3 where there are two figures. One run differs from the next by 0.02 or more while the budget is full, so trust only large steps.

| | `served` |
|---|---|
| Before | 0.866 |
| Joins may have 45% of the cap, for 35% | 0.933 |
| Newcomers announce for 3 s, for 6 | 0.898 |
| An overtaken connection is kept | 0.889 |
| That, and members announce as often as 8% of the budget pays for at the true price | 0.873 |
| That, and a parent is kept until it has been idle for 3 s | 0.887 |
| **Behind a symmetric NAT, a tab asks for STUN once a minute** | 0.945, 0.944 |
| That, the kept connection, and rarer announcements by members | 0.952, 0.971 |
| **The first two of those, and the three rules below** | 0.985, 0.991 |
| All of that, with rarer announcements by members | 0.990, 0.991 |
| That, and idle parents are kept for 3 s | 0.972, 0.995 |
| That, but instead a listener's introductions are gathered for 0.3 s | 0.993, 0.996 |
| That, but instead an overloaded tracker names a tab seven parents at most | 0.996, 0.990 |
| That, but instead it names anyone six | 0.998, 0.997 |

- Replies count towards the load, at what they cost.
- An overloaded tracker has a newcomer announce for half as long, and names no parent whose cards have run out. The row in bold halved that time at any load.
- A tab that uploads nothing stops announcing at once, unless it is on the panel.

Rarer announcements were left out, since a shortage is found by them. Parents that were kept longer were replaced almost as often.

**STUN.** A tab whose NAT changes ports asks for each connection. If a peer then sees yet another port, and none has seen the same, the answers are useless, and it offers the last one.
A peer can lie about that, so one true witness outweighs it for good, and a connection asks afresh after a minute. Real Chromium behind the kernel's symmetric NAT stops asking, and a later phone still plays (`reach.test.js`).
This also matters at scale: it was about 1.5 requests a second from every such phone, for as long as it watched.

## On seeds that were not tuned on

Seeds 31 to 33 also have [the shorter hold on a slow stream's pushes](../crates/proto/src/sender/mixing.rs).

| | 21 | 22 | 23 | 31 | 32 | 33 | Expected |
|---|---|---|---|---|---|---|---|
| `served` | 0.980 | 0.994 | 0.995 | 0.981 | 0.982 | 0.992 | 0.98 |
| `on_time` | 1.0000 | 0.9998 | 1.0000 | 1.0000 | 0.9999 | 1.0000 | 0.995 |
| Phones' median join, s | **3.7** | 3.0 | 2.9 | **3.9** | **3.6** | 2.9 | 3 |
| Join p99, s | **20** | **14** | 11 | **17** | **18** | **13** | 12 |
| Latecomers' `served` | 1.00 | 1.00 | 1.00 | 0.99 | 1.00 | 1.00 | 0.98 |
| Latecomers' median join, s | 1.6 | 0.8 | 0.8 | 0.9 | 0.6 | 0.6 | 3 |

So `served` is met, barely, and **the times of joins are missed.** `phones-slump` met its expectations on seeds 21 to 23, with 0.92 to 0.95 of its worst ten seconds on time.

An overloaded tracker that names at most seven parents, to apps too, took seeds 21 and 22 to 0.990 and 0.998, and their p99 to 15 and 9 s. It would change every large rush, which we did not simulate, so it is not shipped.
Gathering introductions is the other gain that is left. A real gateway does that only when its processor is busy, and not when its budget is.
