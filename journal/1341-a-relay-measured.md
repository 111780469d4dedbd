# 1341. A relay, measured

## The problem

[Runs and threads](1114-runs-and-threads-in-a-relay.md) had never been timed. `cargo bench --bench cost -- relay` now gives a real relay thousands of children with real DTLS and SRTP. Each books four lanes of 2 Mbit/s, and decrypts every packet.

## Changes

A profile had a third in the kernel, 15% in the two ciphers, 13% in copying and allocating, and 9% in finding each packet's channel.
So a run now looks its call up once, a burst leaves in pieces that fit the cache, one copy is gone, and thousands of channels' timers are visited every 100 ms and not 25.

On a busy machine those together took 3,000 children from 0.78 to 1.00 Gbit/s a core, in one run each. **Runs by turns did not confirm that.** We gave each thread too many children in them, and the spread hid any difference:

| Gbit/s for each core | Before, `52d96205` | After |
|---|---|---|
| One thread, 4,500 children | 0.74, 1.06, 1.21 | 1.02, 1.12, 0.99 |
| Four, 16,000 | 0.96, 1.27, 0.87 | 1.01, 0.90, 0.96 |

There a thread sent only about two thirds of what was booked, on about three quarters of a core. That is the share at which [a viewer cuts its upload](../crates/proto/src/congestion/processor.rs), which we take to be the cause.
With a load that it can carry, every child was fed:

| | Gbit/s | For each core |
|---|---|---|
| One thread, 2,700 children | 0.75, 0.72, 0.76 | 1.43, 1.14, 1.41 |
| Seven, 16,800 | 4.69, 4.56, 4.67 | 1.29, 1.08, 1.27 |

The roofline is 2.9 Gbit/s a core. On loopback the relay also pays for its children's receiving, which was an eighth of the profile.

## Left

- A relay has nothing to play, so it could be allowed its whole core. We guessed that late timers counted its work twice, but only a page reports those.
- The origin sends by the same code, but still seeds from one thread and a second that only sends. Beyond that it needs relays.
