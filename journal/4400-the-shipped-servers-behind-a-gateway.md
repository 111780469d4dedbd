# 4400. The shipped servers behind a gateway

## The problem

`swarmcast-lab run` had an origin of its own: the core's `Origin`, between the lab's source and a log. It had no ingest, standby,
edge, renditions or HTTP, and it had drifted from the simulator's. It never declared its bitrate, so early viewers queued.
No crowd had therefore ever had video from the programs that we ship.

## The design

Each server is the shipped program in a network namespace. Its one way out is a TUN device, which a *gateway* reads.
The gateway is an ordinary host of the emulated network, so loss, delay, partitions and the tunnels between machines needed no change.
The lab's own origin and trackers are deleted. That ends the drift too: the bitrate is now `--bitrate`.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does the lab learn what was broadcast? | It reads the origins' logs after the run. | Following them live would cost the origin's machine work, and shows no more. |
| How is power lost on one machine? | The gateway goes first, the server is killed, and its log is cut back to `log.ends`. | `strace` would see each sync from outside, but stops the origin at each one. The audit does that. |
| How do packed viewers fetch? | `smoltcp`, with whole IP packets in the envelopes. | Kernel sockets need a namespace and a TUN device for each process, and an address for each viewer. |
| What is the video? | The lab's source, with tables, timestamps and 64 by 48 pixels of H.264. Noise in an unspecified NAL unit fills each frame. | An encoder's clip would not have the scenario's frame sizes, and the lab could not work out any byte from its position. |
| How is the cap measured? | By the gateway, which dates each batch with the whole time since it last found the device empty. | Dating by the read alone would make a late gateway look like a burst. |

The simulator keeps its cheaper noise, so its draws did not change.

## A wrong guess

I expected the origin to carry MPEG-TS byte for byte, whatever the inputs. With two renditions it packages them as MP4, and the first such run
counted 5,637 plays as `wrong_bytes`. The lab now finds each frame's noise in a packaged log, and places generations by that.
It does not check the boxes around the noise.

## Against the simulator

Each row is one run, on three cores of a machine whose other 29 were overloaded.

| Scenario | | `served` | `on_time` | Join p99, s | `wire_cost` | Edge's requests |
|---|---|---|---|---|---|---|
| The final, for 400 apps at 500 kbit/s | Real | 0.9980 | 0.9996 | 6.04 | 1.262 | |
| | Simulated | 0.9979 | 0.9995 | 5.98 | 1.261 | |
| 30 apps on a paid ladder, with a standby and two trackers. The origin and a tracker die | Real | 0.9690 | 1.0000 | 7.46 | 1.203 | |
| | Simulated | 0.9709 | 1.0000 | 6.85 | 1.209 | |
| The same with half the cap, and nginx, which dies too | Real | 0.9156 | 0.9929 | 29.9 | 1.316 | 329 |
| | Simulated | 0.9289 | 0.9901 | 22.4 | 1.306 | 328 |

No run had a violation. One viewer is 0.033 of the last two scenarios, so their differences were not traced.
The final's cap was that of 10,000 viewers, so it shows that the harness agrees with the simulator, and nothing about scale.

## What it lacks

- Real browsers do not watch beside the packed apps. The source can be decoded so that they can.
- Packed viewers fetch with no TLS, and cannot use a WebSocket, so `nat = "no_udp"` is refused.
- On many machines, the standby, the trackers and the edge share machines with viewers.
- `storm` and the rig still have their own tunnels, plans and records.
- A packed viewer costs what it did: the run of 400 took 313 processor seconds outside the servers.
