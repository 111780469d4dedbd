# Running a scenario for real, and whether the simulator agrees

**The problem.** A simulator proves only itself. `swarmcast-lab run` must put the same scenario on real
processes, sockets, cryptography and a disk, without root, so without the kernel's traffic control. The 300
viewers of `club.toml` should fit on a few cores, and one run must later be able to span many machines.

All figures are from a 32-core virtual machine that was doing other work.

## Where the network is emulated

Only the last of these was built, so only it has numbers.

| Option | Why, or why not |
|---|---|
| Network namespaces with `tbf` and `nftables` | Needs root or user namespaces, and our kernel has no `netem` for delay |
| A relay process that all packets cross | Twice the system calls, and one place that every packet of every machine must pass |
| The sender holds each packet until it is due | Killing or freezing a node would take back what it had already sent |
| **The sender dates each packet, and the receiver holds it** | One real datagram a packet, nothing in the middle |

The shipped driver is given a socket that wraps the simulator's own `Line`. The sender works out queue, loss,
NAT and delay, and sends at once with 16 bytes in front: the arrival time and the emulated addresses. Nodes
see the same addresses as in the simulator, and one function maps a host to its real, loopback, address.
No packet is quicker than the scenario's least delay, so the real socket is read in batches, every 8 ms.

The conductor only starts processes, signals them and writes down their notes. The report is worked out
afterwards from that record. We chose that so that spanning machines would take little more than another address
function, a common start time and records put end to end.

| `club.toml` | Processor time for 100 s | Memory | Mean lag of a packet |
|---|---|---|---|
| A process for each viewer, three runs | 320, 328, 346 s | 1.4 GB | 0.6 ms |
| 50 viewers a process | 152 s | 0.9 GB | 0.9 ms |

`SIGKILL` leaves unsynced writes in the kernel's cache, so the origin notes where its log ends after each sync,
and a crash cuts the real files back to the last such end, or the one 30 s before, or to nothing. The end is
read just after the sync, so a write begun in between may survive, as it might a power cut.

## Do the two agree?

The target: 0.01 on `served` and `on_time`, and 15% on `ready_s.p50` and `wire_cost`. To see the simulator's
own scatter in one world, we moved the origin's cap by up to 2 kbit/s. Real nodes draw new keys in every run.

| Core | Scenario | Mode | `served` | `on_time` | `ready_s.p50` | `wire_cost` |
|---|---|---|---|---|---|---|
| `6a2024b`, untuned | `club.toml` | sim × 5 | 0.22–0.41 | 0.861–0.909 | 4.47–4.88 | 1.72–1.83 |
| | | run | 0.27 | 0.888 | 4.01 | 1.70 |
| | uploads doubled | sim × 5 | 0.28–0.58 | 0.924–0.958 | 3.21–3.34 | 1.54–1.61 |
| | | run | 0.49 | 0.951 | 3.18 | 1.55 |
| | cap of 100 Mbit/s | sim × 5 | 1.0000 | 1.0000 | 0.58–0.61 | 1.225–1.230 |
| | | run; packed | 1.0000 | 1.0000 | 0.57; 0.57 | 1.224; 1.225 |
| `a3edd29` | **`club.toml`** | sim × 5 | 0.9990–0.9995 | 0.9997–1.0000 | 0.83–0.85 | 1.213–1.218 |
| | | **run × 3** | 0.9985–0.9999 | 0.9999–1.0000 | 0.82–0.83 | 1.214–1.215 |
| | | run, packed | 0.9995 | 0.9998 | 0.85 | 1.215 |
| | | run × 3 at once, flagged too busy | 0.9994–1.0000 | 0.9998–1.0000 | 1.18–1.58 | 1.217–1.225 |

The very first pair gave 0.41 and 0.27, which looked like a fault in the simulator. It was not: a collapsing
swarm is chaotic, and the simulator differs from itself by more than that. Doubling uploads did not cure it, because
the small origin was what that core could not cope with. Once the swarm was healthy, the two agreed with no change
to either.

We also cut three scenarios down to about 200 viewers and a cap of 60 Mbit/s, on the untuned core, to try the rest:

| | `served`, sim × 3 | run | `ready_s.p50`, sim | run | `wire_cost`, sim | run |
|---|---|---|---|---|---|---|
| `homes` | 0.9999–1.0000 | 0.9997 | 1.77–2.37 | 1.83 | 1.246–1.257 | 1.247 |
| `hostile` | 0.9705–1.0000 | 1.0000 | 2.41–2.56 | 2.44 | 1.411–1.440 | 1.410 |
| `blackout` | 0.9993 | 0.9981 | 0.59–0.62 | 0.59 | 1.226 | 1.223 |

The two share the model of the network and the code that measures. So their agreement vouches for the simulator's
engine, its stand-ins and its picture of the driver, and says nothing on whether that network is like the internet.

## What was wrong

- **The simulator crashes the origin on the dot.** In `blackout` that is just before a frame, which is then not
  wanted; a real kill lands just after it. Crashing 3 ms later in the simulator gave 0.9986, over half of the gap.
- **The simulator's processors are never late, and that hides a broken promise.** Squeezed onto two cores, runs had 904 and 206
  `too_late` plays. The origin dates a frame when it gets round to reading it, in the second run up to 685 ms late, and viewers
  then take it for younger than it is. Handing it the true time gave none, with the origin 2 s behind. We did not
  keep that change, since the runner must not tell the origin more than a pipe would.
- **The runner did not look for that.** One stall of the origin is too few packets to count as a busy machine. It now
  also reports frames read over 100 ms late.
- **The runner waited for each victim to die,** which made actions in `blackout` up to 188 ms late. Killing first and reaping later: 20 ms.

A run is too busy if over 1% of packets are handled more than 10 ms late, or a join or fault is 250 ms late. Runs with
up to 0.11% late matched the simulator; at 6%, `ready_s.p50` was 40–90% too high. We measured nothing in between.

## Attackers

An attacker is the shipped viewer behind a tactic that rewrites its messages, the same type in both modes. Where the
description left room we took the nastier reading. The polluter lies in its digests, the hog also lies about its strength and
its queue, and the blackhole keeps talking so that silence never gives it away. It matters. In `club.toml` with 15 attackers
added, on the core of `0504d2b`, seed 1:

| Attacker | `served` |
|---|---|
| Polluter | 0.45 |
| with true digests | 0.93 |
| Hog | 0.002 |
| with true feedback on its queue | 0.06 |
| without extra pulls | 0.87 |
