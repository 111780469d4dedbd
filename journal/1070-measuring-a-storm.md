# 1070. Measuring a storm on real servers

## The problem

The simulator gives servers infinitely fast processors. A throw-away generator showed that a real origin collapses at a third of the final's rate of joins, and takes its viewers with it.
That generator copied the viewer's timers, called one server, sent STUN on a fixed schedule whatever was answered, and stopped at 4,700 joins a second. A fix to the callers would not have shown in it.

## What a scripted browser is made of

| Option | Verdict |
|---|---|
| Copy the timers | It is light, but it goes stale with the next change to the protocol |
| A whole `Viewer` with no parents | Not built. It never announces and goes on asking for parents, so servers would see a crowd that has failed |
| Whole viewers with video | Journal 32 has 150 to 190 on a core. One storm has 150,000 |
| **The viewer's own `Registration`, clock, credentials and `Lease`, with the real `TrackerSocket` and `Signalling`** | Chosen. `ScriptedViewer` joins them, behind the `simulation` feature |

STUN follows from that: each connection that `Signalling` asks for has a port, which asks as Chromium does. A browser that joins makes 33 to 36 connections, and one that is never answered makes 17.

The same taps on a scripted browser and on Chromium, with 16 native parents:

| | Scripted | Chromium |
|---|---|---|
| Bytes in the first time request, peer request, offer and announcement | 97, 43, 152, 80 | 97, 43, 152, 78 |
| Parents called | 15 | 15 |
| Ports that had asked for STUN on joining | 20 | 20 |
| Seconds between a port's requests, once answers are lost | 10.03, 0.25, 0.50, 1.00, 2.00 | 10.03, 0.27, 0.52, 1.02, 2.02 |

The comparison found one mistake: the script offered three RTP streams, and Chromium offers one.

## Release 0.4.0

Four cores, a cap of 1 Gbit/s, arrivals for 20 s. **The 32-core machine had a load of 90 to 230 throughout, and other programs took 1.3 to 3.1 of each server's four cores.**
So these runs show the failures, and understate what 0.4.0 can take. The generator kept up in all of them, and none had a violation.

| Offered a second | Origin's cores | Joined | A second, second half | Peak | Takeovers | On time: swarm, HTTP, Chromium | Longest still |
|---|---|---|---|---|---|---|---|
| 1,000 with the page | 2.4 | 0.2% | 0 | 0.94 | | 0.09, 0.95, 0.07 | 25.8 s |
| | 1.5 | 0.7% | 0 | 0.83 | | 1.00, 0.61, 1.00 | 9.6 s |
| | 1.6 | 0.2% | 0 | 0.70 | | 1.00, 0.37, 1.00 | 15.4 s |
| 4,444 | 1.1 | 0.0% | 0 | 0.13 | | 0.98, 0.14, 0.98 | 24.2 s |
| | 1.5 | 0.0% | 0 | 0.12 | | 0.98, 0.26, 0.94 | 24.3 s |
| 7,500 | 1.4 | 0.0% | 0 | 0.18 | | 0.28, 0.14, 0.25 | 23.0 s |
| | 0.8 | 0.0% | 0 | 0.13 | | 0.67, 0.18, 0.60 | 23.4 s |
| 2,400, with a standby | 1.0 | 2.6% | 0 | 0.16 | 3 | 0.20, 0.24, 0.12 | 25.8 s |
| | 1.0 | 0.8% | 0 | 0.10 | 2 | 0.36, 0.13, 0.06 | 26.1 s |
| 700 | 2.1 | 77.8% | 401 | 0.14 | | 0.83, 1.00, 0.85 | 5.7 s |
| 500, with 5% loss and 100 ms | 2.1 | 100% | 504 | 0.13 | | 1.00, 1.00, 1.00 | 0.4 s |

The page froze the swarm only in the run in which the origin had the processor time to fill its cap.
At 700 a second everyone joined for 15 s, and then hardly anyone, with 83% of UDP dropped. That is when the first keepalives are being repeated. A storm shorter than 20 s flatters.

## Keeping up

| Step | Result |
|---|---|
| A process for each 400 arrivals a second, all in one session | At 1,000 a second, a hundredth of the work was 4.5 s late, and the origin got 1.0 of its cores |
| Each part and process in a session of its own | 0.4 and 2.6 s late, and 3.0 and 2.8 cores, though the machine was also quieter. Linux's autogroups share time equally among sessions, whatever their `nice` |
| A process for each 125, up to two on a core | 9 and 18 ms late at 7,500 a second, on 8.9 and 12.4 cores |

That was against an origin that answered few. A browser that joins costs the generator 3.9 to 5.4 ms on that busy machine. Seven tenths of its time is the kernel's, and four tenths is sending STUN.
The profile is flat, so tokio, hyper and tungstenite stayed. A raw socket could batch STUN, but it can send from any address, and an ordinary one only from the machine's own.

The rig's tunnel has one thread, and knows only a scenario's hosts, so the storm has links of its own. They cost about 10 µs a packet.
They kept up at 500 a second. At 1,500 on the busy machine, 96% of packets were late with three pairs of devices and 21% with ten, and the runs said so. They have not been tried on an idle one.

## Measuring the cap from outside

A capture must keep up with the storm, or it understates. The interface's counters cannot lose a packet. Each reading is timed before and after, and two are compared only if both lie within one second.
A run of TCP segments counts only one header on a virtual interface, so segmentation offload is off there. That costs an origin that serves pages some processor time.
A wrapper that raised the program's cap behind the storm's back was reported at 254%, as a violation.

## Many machines

Parts share a folder and a start time, and nothing else. The run on one machine starts the same parts in namespaces, so there is one way to run a storm, and no program that takes commands.

## Wrong guesses

- The libraries' defaults were P-384, for both the certificate and the key exchange. That would have overcharged the origin for every handshake. Both are now named: P-256 and X25519.
- A TUN device does not take a queue of 50,000 packets.
