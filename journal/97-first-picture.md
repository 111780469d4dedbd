# Where a tab's first seconds go

**The problem.** Real tabs had a picture after 3.5 s, and nothing said why. "How far is this join?" was the product of eight
fields in seven types.

## One state machine

`viewer/discovery/join.rs` is now the only record of a join, with its transitions in one `match`. It notes when each step was
first reached. The lab reports those times as `run.join_steps_s`, the page has them in `stats.join`, and `make crowd` prints them.

The lab also had to stop flattering. Its tabs ran a playout that no real tab ran. With the real one, which hands everything over
at once, `stalled` read 0.22, since every late generation looked like a freeze. The lab now models the page's player as well, and
counts a play when it would reach the screen: 0.010 on the same run, with a median delay of 3.2 s where it had claimed 2.0.

## The steps

Medians in seconds since the viewer asked. The simulated tabs join a swarm that has room for them, at 5% loss and round trips
to 280 ms. The real ones are Chromiums that reopen the page in a swarm of 16, at 5% loss and round trips to 220 ms, on a machine
with more work than cores (one run, six tabs).

| Step | What it waits for | Simulated | Chromium |
|---|---|---|---|
| Player loaded | | | 0.17 |
| Admitted | TCP, TLS, the upgrade and a request: four round trips to the origin | 0.62 | 1.15 |
| Connected | An offer and its answer through the origin; ICE, DTLS, SCTP and Noise | 1.28 | 1.25 |
| Subscribed | A request for manifests | 1.37 | 1.25 |
| Receiving | Enough parents, and the swarm's own delay of 0.9 s | 2.17 | 1.76 |
| Playing | A keyframe, which comes every 2 s | 2.64 | 2.18 |
| Picture | The decoder | | 2.30 |

The sixteen that began that real run together did far worse: a median of 8.4 s, and 81% of generations played. So few tabs
cannot feed each other over round trips that long, where one connection carries a tenth to a fifth of the stream.

## Removed

| Wait | Round trips | How |
|---|---|---|
| For a cookie, and to measure the distance | 1 to the origin | TCP has proved the address, and the gateway knows its round trip |
| For STUN, at each end of each call | 2 to the origin | Spare connections gather ahead of need |
| For the next long poll | Up to 1 | The WebSocket of [entry 96](96-one-websocket.md) |
| For the connection, on a cold page | Up to 3 | It opens while the core loads |

Spares took a storm of 2,800 from `served` 0.797 to 0.859, and its median join from 6.8 to 5.7 s (one seed).

**What failed.** The first real tab with spares took 26 s. Chromium discards every packet from a connection's own STUN server
that is not a STUN reply to its own request, so no spare could reach the origin, and the tab got through only when they expired.

**What did nothing,** on 400 joins to a swarm of 500 (one seed, `served` of the joiners 0.901): starting from a keyframe up to 2.5 s
old, 0.897; a shorter pre-roll, 0.888; giving a keyframe up sooner, 0.884. Waiting longer for it did harm on an earlier core.

## Not built

- **One handshake, not two.** Noise inside the channel is one round trip between peers, about 0.1 s, and 22 bytes a packet, about
  0.03 of `wire_cost`. The bytes matter more than the time. A tab that comes back from an outage also needs some handshake to
  start afresh on a channel that is still open, and Noise is that.
- **The first request inside the upgrade** would save a round trip, but the socket could then not open until the core had loaded.

What is left in a storm is mostly the queue: a tab that must first show its uplink is admitted a second or more later.
