# 1130. The control connection

## The problem

A separate tracker of 0.4 could only name parents. The time, passes, leases, the origin's slots and the dashboard's figures were the origin's alone, so every browser called the origin too.
Simulated with four trackers, the origin still had every TLS handshake and 82% of the signals. And the link named the trackers, so none could be added on air.

[1060](1060-the-origin-in-parts.md) had split off a `Frontend` that knows the stream only by plain values. What was missing was a way to carry those values to another machine.

## What was built

`SeparateTracker` is a `Frontend` with one connection to each origin. `origin/control/` has both ends. An origin with no trackers skips all division, so its own frontend gets exactly what it got before.

## Choices

These were settled by argument, and the losers were not built.

| Question | Options | Chosen, and why |
|---|---|---|
| What carries it? | TCP with TLS in the drivers; a handshake of its own; the viewers' encrypted connection | The last. The simulator and the hostile rig then run the same code as real servers, and there is no new cryptography. The stream's key signs the origin's connection key, and the tracker shows its secret inside. |
| Reliable or not? | A stream with acknowledgements; state that is repeated and expires | State. A late share or offer is worse than none, and a restart needs no special case. Only two things are sent again: the terms, until a report shows their version, and generations, from the first that is missing. |
| How is it encoded? | The wire macros; serde with postcard | postcard. The values have floats, and change with every tuning of admission. The price is that servers must be of one release. |
| Who is a tracker? | A public key listed at the origin; a secret derived from the stream's key | The secret. Both origins can check it with no list, so a machine can be added without touching either. Only withdrawals are listed. |
| Who draws the origin's slots? | The origin, from nominations; each tracker, for its own viewers | The tracker, with the code that it had. The origin tells it of its children, and it names those who have lost. |

**0.4's commands.** `origin --tracker ADDRESS` says that whoever is at that address is trusted. On a free stream the origin sends a key there, good for one caller and one process.
It goes to the named address and not to the caller's, because a machine with two addresses may call from the other. On a paid stream that would hand the power to sign passes to anyone on the path, so there a key is required.

## On real sockets

`make storm TRACKERS=4 PAID=1 KILL=tracker DURATION=20` kills one tracker half way, and starts a fifth that no link names. These are single runs of the dev profile, with one core for each server, of which other programs took half or more.

| Offered a second | `joined` | `join_s.p99` | The origin | Watchers |
|---|---|---|---|---|
| 300 | 1.000 | 2.0 s | 0.13 cores, 35 descriptors | All on time |
| 700 | 0.46, but the generator fell 2.4 s behind, so this proves nothing | | 0.12 cores | All on time |

## What went wrong

- The simulator's check that nothing is sent before it is durable read control datagrams as coded packets, and reported up to 575 violations in a run. They now begin with a kind that no other message has.
- A paused origin makes its trackers reconnect, and it then repeats the generations that it has. The lease server subtracted their numbers, and overflowed.
- A tracker that lost both origins at once, of which only one asked for tickets, went back to serving without them. An existing test caught that.
  The first fix, a wait of 4 s before any return to free, made viewers leave a tracker whose only origin had turned free. Now the wait applies only to the other origin's word.
- Found by reading: a tracker that reached only the standby admitted newcomers to a swarm that nobody seeded. It now counts as cut off.
- The servers could not land before the viewers did. A viewer of 0.4 announces to three trackers, and the sums counted it three times.
- With one tracker, a viewer's search for the standby went to that tracker, or to a lone origin, and asked for a lease on the edge. That moved it from the origin's port back to an edge that was down. Two of four draws lost video before the fix, and none of eight fell under 0.99 after it.
- A tracker first dropped any generation that came out of order, and waited for a repeat. A ladder of 14.5 Mbit/s needs several datagrams in a tick, and 5 ms of jitter reordered them, and each repeat too.
  Its leases then started about 5 s back. No test had both a ladder and an edge behind a tracker. In `league-faults` cut to 40 viewers and no faults, `served` was 0.931 on seed 1.
  With early generations kept it is 0.987, 0.995, 0.988 and 0.991 on four seeds, against 0.995, 1.000, 0.988 and 0.994 with no trackers. The median paid join is 0.2 s longer than with none.
