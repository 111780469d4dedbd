# 1083. Video never waits for newcomers

## The problem

One thread read 32 datagrams in a turn, and up to 16,384 messages from WebSockets. Browsers' STUN, about 300 requests a join, shared one buffer with viewers' requests and the standby's heartbeats.
At 7,500 joins a second, 99% of UDP was dropped.

## Choices

**STUN has a second socket on the same port, and its own thread.** Five instructions of classic BPF send it the binding requests that are too short to be connectivity checks. That needs no privilege and no new port.
Reading more in each turn was the other option, but the buffer would still be shared, and 250,000 requests a second take most of a core.
On other systems STUN stays where it was.

**The driver takes 64 messages a turn from each of two queues.** A socket earns a place in the first by asking seldom, which covers renewals and reports, and needs no knowledge of leases.

Beside a standby, with four cores each and [admission](1081-admitting-callers.md) on, five storms of 2,400 and 4,444 a second had no takeover, and no watcher missed anything. Up to 61% of UDP was still dropped, which the watchers' figures suggest was STUN.
The old origin at 4,444 had a takeover, and its swarm stood still for 25 s, in a run whose generator was 0.3 s late. These two changes were not timed without admission.

## Whom STUN answers in a rush

Answering only known addresses while the thread was behind raised the requests for each arrival from 31 to 50, since every refused browser then repeated its first.
Now, while callers are being refused, unknown addresses share 20,000 answers a second: 33 to 37 requests each, and over 99% of browsers had an answer.

Dropping keepalives in the kernel would save about a third of a core, by estimate. A classic filter has no state, and room for only a poor Bloom filter of newcomers, so it would drop watchers' requests too. It was not built.
