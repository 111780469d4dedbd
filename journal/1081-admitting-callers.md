# 1081. Admitting callers

## The problem

The gateway accepted everyone. Above about 1,500 joins a second on four cores, every join waited behind every other, repeated its messages and timed out. Almost nobody got in, and those watching stood still.

## The rule

Let callers in no faster than they can be served, and reset the rest before TLS. Addresses that have been served go first, and among equals the lightest prefix.

- **The rate follows delay:** how long a task waits for a gateway thread, or a message for the driver. That needs no model of what a join costs, and works when the cores are shared. A server that keeps up has no limit.
- **A floor** of 100 a second for each thread means that whoever can cause delay cannot keep everyone out.
- **One socket in 32** is kept for known addresses, and a newcomer cannot displace a connection that a lease holder is fetching by.
- **Accepting has its own thread.** If even that falls behind, the listener's filter drops a share of SYNs, and spares the addresses that are fetching video.

## What was tried

`make storm RATE=7500 DURATION=24 CORES=4`, without Chromiums, on idle virtual machines of 32 cores. Each figure is one run. Machines differed by a third, so compare only within a pair.

| Machine | Origin | Joins a second, second half | Longest still, swarm / HTTP, s |
|---|---|---|---|
| A | Admission, with [STUN and the inbox apart](1083-video-never-waits-for-newcomers.md) | 418 | 0.2 / 0.5 |
| A | And SYNs shed; a STUN thread that is behind answers known addresses alone | 426 | 0.2 / 0.5 |
| B | The old one | 0 | 27 / 17 |
| B | Signals and accepts batched, strangers' STUN limited by rate, [longer back-off](1080-callers-back-off.md) | 772 | 0.2 / 0.4 |
| C | The same | 1,024 | 0.2 / 0.5 |
| C | **And fewer sockets measured in a tick** | 983 | 0.2 / 0.3 |

On C, the last step took 4,444 offered from 1,141 to 1,283, and 2,400 beside a standby from 1,493 to 1,422. Joins for each core-second rose by 8%, 5% and -1%. We had expected a quarter.
The three changes of the fourth row were not timed apart. Shedding SYNs gains nothing on idle cores, where the queue seldom fills.

Wrong guesses:

- A controller with only an integral term oscillated, and used 80% of a modelled server whose work comes 300 ms after it accepts. It now has a proportional term too.
- Refusing on the runtime's own accept loop, after registering the socket, fell behind on a crowded machine: 100,000 segments a second were dropped at the listener.
- Fairness from the first caller refused an honest group of 250. A burst is now let in whole.

## What is left

**The aim was 1,200 of 7,500, and it is missed.** At that rate the four cores go to STUN (0.93), accepting and refusing (0.50), the driver (0.54) and the joins' own sockets (1.87).
The profile is flat, with `malloc` first at 6%. Fewer STUN requests and fewer messages for each join are the way on. Naming fewer parents would raise the figure, and [costs `served`](96-one-websocket.md), so it was not done.

In the audit's `costly_handshakes` the origin now uses 0.53 to 0.70 cores, against 0.42 to 0.54 beside it before, and the limit is 0.5. The attacker also gets about a fifth more handshakes done. The machine was crowded, and the cause is not traced.

With other programs taking over half of the origin's cores, viewers on HTTP stood still for 12 s, before SYNs were shed.

**With a round trip of 100 ms it still collapses.** Of 4,444 a second, 86 joined, and viewers on HTTP stood still for 26 s. The swarm lost nothing. Each browser that got in sent about 170 messages, against 43, so offers were being repeated.
That is not traced. One guess is that STUN is answered too late for those who have just got in. Another is that a download waits for a busy thread after each write, since the kernel is given no backlog.
