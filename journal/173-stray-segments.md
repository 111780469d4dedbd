# 173: The kernel's answers to stray segments

## The problem

[Entry 170](170-srt.md) left a hole in the cap: Linux acknowledges every stray data segment on a half-open connection, and 129% had been measured by accident.
Linux limits its answers to segments that are out of the window to two a second, but exempts any that carry data or a FIN. Nothing in that rule is special to half-open connections.
So we wrote an attack for each state that a stranger can hold a connection in. Each sends 30,000 old segments a second to an origin with a cap of 12 Mbit/s and 24 viewers.

| State | Port | Fullest second, before | After |
|---|---|---|---|
| Half-open | Browsers' | **169%** | 94.6% |
| Half-open | RTMP | **187%** | 95.0% |
| TIME-WAIT, after we closed first | Browsers' | **186%** | 94.1% |
| Open, spread over 1,000 connections | Browsers' | **139%**, and browsers were kept out | 95.0% |
| Open, spread over 60 | RTMP | **103%** | 95.7% |

These are single runs on a busy machine. The last three rows were not known. The dashboard and `--metrics` use the same listener as browsers do.

Two of the attacks passed at first, for the wrong reason. The attacker's own kernel reset the connection in TIME-WAIT, which ends that state. And 1,000 WebSockets that showed one secret replaced each other, so only 20 were open.

## Half-open connections

| Option | Judgement |
|---|---|
| `TCP_SYNCNT`, or a short timeout | Repeated SYN-ACKs were already counted. It would only make the attacker send a new SYN sooner. |
| A backlog of zero, so that every handshake uses a cookie and none is half-open | The same number bounds the queue of finished handshakes, which a crowd would overflow. |
| The host's count of all segments sent, less our own connections' | It would take an nginx on the same machine for a flood. |
| Always filter data out at the listener | A new connection inherits the filter until it is accepted, so honest first requests would be lost. |
| **Read the listener's count of dropped segments, and filter only during a flood** | Chosen. |

Entry 170 was wrong that there is no counter. After answering a stray segment the kernel discards it, and counts that against the listener, where `SO_MEMINFO` shows it.
That count also includes what our filter dropped, so it is only an upper bound, and we pay for it as one. Once a second's drops exceed the backlog, the filter cuts every segment down to its header for the next ten seconds.
A stray with no data falls under Linux's own limit, and an honest handshake still completes.

The price is that during a flood, a request that arrives before we accept its connection must be sent again. Any flood has that effect, and so will an honest crowd that overflows the port's queue.
The audit's browsers, which send their request at once, were served in 0.8 s under a SYN flood, where it had been 0.4 s. Under the two attacks that fill the port it was 1.3 and 1.8 s, where it had been 0.7 and 1.1 s.
With no attack it is still 0.4 s.

## TIME-WAIT

No filter and no counter reaches a connection in that state, and a process cannot end it. So we never enter it. Before we send a FIN, a filter starts to drop the peer's.
The peer reads a normal end of file, and the reset that we already sent to slow closers now ends every such connection.

## Open connections

Their replies were measured and paid for, but a connection was reset only after 3 kB of them, and a thousand connections make that twice the cap.
Resetting at the first reply would cost another segment each, and would hit honest callers on lossy paths.
So a connection that draws replies while the strangers' budget is in debt is muted by a filter, until its prefix can pay for a reply in advance.
That is the same fair budget as for everything else, so light users come back first, and those who hold leases are never muted.

## What is left

We can act only after the kernel has answered, so every open connection can draw one reply before it is muted. With the port full, at one connection for each 2.4 kbit/s of the cap,
that is by arithmetic a burst of 17% of the cap. It is paid for in the next second. In one run with 4,800 connections the fullest second held 94.6%, but the origin was not at its peak when the burst came.
Connections that wait in the kernel's queue, because the port is full and no prefix holds more than four, are not measured until they are accepted.
That has not been tried. Only a limit in the operating system, which needs privilege, can be exact.
