# The kernel's share of the cap

## The problem

We counted what we wrote. The kernel also sends, on its own account and at times of a stranger's choosing: data that it has been holding
for a closed window, retransmissions, acknowledgements, and an answer to every SYN. Counted on the wire, at a cap of 12 Mbit/s:

| Attack | Fullest second, before | After |
|---|---|---|
| Downloads that stop reading, and then all read at once | **172%** | 95% |
| Downloads that are never read | **299%** | 93% |
| Downloads that are never acknowledged | **104%** | 94% |
| 30,000 SYNs a second | **166%** | 95% |
| 30,000 stray ACKs a second | **158%** | 95% |

## Choices

A queueing discipline would be exact, but needs privilege and covers the whole interface. TCP in user space would be exact too, and needs
a raw socket. `SO_MAX_PACING_RATE` limits each connection, and strangers choose how many there are. So we built on what any process may do:

- **Pay first.** One segment is written at a time, once the budget has paid for it and the kernel has sent the last (`TCP_NOTSENT_LOWAT`).
  Nothing waits in the kernel for a window to open, and no connection holds a copy of its file.
- **Keep room.** Whatever is unacknowledged may be sent again at any moment, so that many bytes of each second are kept out of the cap.
  They are limited to a quarter of a second of the budget, and a prefix may take more only while it holds less than is free.
- **Pay afterwards.** Every 10 ms `TCP_INFO` says what each connection really sent. One that has provoked more than we wrote is reset.
- **Filter.** A socket filter on the listener drops segments before the kernel answers them.

## Idle connections

Asking about 2,000 connections at every tick took about a quarter of a core, and [an attack](238-a-second-attack.md#what-is-left) ran into the audit's limit for that reason.

| Option | Judgement |
|---|---|
| Ask less often | A flood would run for longer before it was noticed |
| Ask only about those with unacknowledged bytes | [Stray segments](173-stray-segments.md) draw replies from an idle connection, and wake nobody |
| One `sock_diag` dump in place of a call for each | The kernel still fills in every connection's figures. Not tried |
| **Ask about an idle one only once the host has sent enough** | Chosen |

The kernel counts every TCP segment that leaves the network namespace, and an idle connection can send only bare headers. So one is passed over until that count has risen by 0.1% of a second's cap,
in headers: 20 segments at 12 Mbit/s. All of a listener's idle connections together have then sent less than that unpaid. A flood passes that mark within a tick, so it is noticed as soon as before.
Other programs' traffic, or a kernel that does not count, only makes us ask more often. A connection that is muted, or has unacknowledged bytes, is still asked about at every tick.

In three runs of `costly_handshakes` each, by turns on a busy machine, the origin used 0.49, 0.52 and 0.53 cores before, and 0.35, 0.37 and 0.40 after. In a profile, measuring is still 18% of that.
Sixteen attacks on the cap over TCP were run once each afterwards. All were kept, and the fullest second held 95.3%.

**It lowers the usual cost, and not the worst.** Whoever makes the host send enough segments that their headers alone come to a tenth of the cap has every connection measured at every tick, as before.

## Finding a flood that cannot be seen

The kernel counts its SYN cookies and resets only for the whole network namespace, and says nothing of their sources. The first filter let
a random share of all segments through. That kept the cap, and shut honest browsers out with the flood.

The second hashes source prefixes into 32 groups, and finds the flooding ones by group testing: let a sample of half of the suspects
through, and if the replies stop, that half is clear. It passed its unit test, and on a real kernel half of the browsers never connected:

- The sample's share halved at every overdraft, down to one in 4,096. At that rate the flood drew no replies either, so its own group
  was cleared and the search began again. The share is now set so that the flood should draw 16 replies in a tick.
- The gateway and the dashboard each read the same counters, paid for the same replies, and spoiled each other's tests. One controller
  now sets the filters of all of a node's listeners.

With both mended, browsers joined in 0.5 s during either flood, as they do with none.

## What is left

A flood is answered for up to 10 ms before it is noticed, so one of a million packets a second can overshoot a small cap once. One from
forged sources fills every group: the cap holds and current viewers carry on, but new browsers wait. Another program's resets on the same
host count against us. Other systems than Linux get only the first two measures.
