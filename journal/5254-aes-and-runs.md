# 5254. AES, and runs at the origin

**The problem.** The origin sent about 1 Gbit/s for each core, against a roofline of 4.3 (for each packet, 0.4 µs of cipher, 0.8 of coding and 1.2 of kernel).
Its profile was 31% kernel, 23% protocol, 15% cipher, 10% copies, 9% coding and 8% waking.

## Each change by itself

`STREAM_KBPS=8000 ORIGIN_CHILDREN=400 cargo bench --bench cost -- origin`, over loopback, with other work on the machine. Three runs each.

| | Gbit/s for each core |
|---|---|
| As it was | 0.87, 0.99, 1.08 |
| AES-GCM | 1.04, 1.04, 0.99 |
| AES-GCM, and a turn at most once in a millisecond | 0.99, 1.17, 1.00 |
| **AES-GCM and runs** | **1.62, 1.66, 1.58** |
| All three | 1.59, 1.87, 1.54 |

Fewer turns gained nothing that could be told from noise, and were left out.

**AES** seals a full packet in 0.36 µs, and ChaCha20 in 1.16. I expected a tenth more from that, and it is within the noise here. Packed viewers took 81, 75 and 79 s of processor with it, and 82, 72 and 78 without.
It stays because a prototype gained 7% with 1,440 children, where runs have already taken the kernel's part. A processor without it, and every browser, keeps ChaCha20.
The choice is a bit of the ephemeral key that X25519 ignores. A field would have lengthened the handshake, which must keep its form for another version to be told why it is refused.

**Runs** began at 500 children ([entry 1114](1114-runs-and-threads-in-a-relay.md)). They now also begin at 32,000 booked packets a second, since what they cost is the time that a round takes.
The table's were forced on from 100 children. So were these, in a simulation of 200 viewers at 8 Mbit/s who lean on an origin of 1 Gbit/s:

| Seeds 1 and 2 | `served` | `ready_s.p50` | `wire_cost` |
|---|---|---|---|
| Singly | 0.982, 0.949 | 0.32, 0.31 | 1.219, 1.224 |
| In runs | 0.977, 0.953 | 0.32, 0.31 | 1.221, 1.224 |

## 5 Gbit/s in all was missed

With a cap of 10 Gbit/s and 1,440 children of one rendition, it sent 2.3, 3.3 and 2.6 Gbit/s on 1.2 cores. 32 swarms in three renditions were not run. They need 1.9 Gbit/s.

**What stands in the way.** One thread codes, seals and copies every packet, and at 5 Gbit/s it would have 2 µs for each. The whole process now takes 3.7 to 5.2.
Sealing would have to move to the sending threads, or each group of swarms have a thread of its own. Neither was built.
