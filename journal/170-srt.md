# 170: An input needs proof of its key

## The problem

An outside attack on 0.2.0 cut the encoder off over SRT, and had its own video signed and played, with no passphrase.
[Entry 73](73-an-encoder-returns.md) had put a proxy in front of two ffmpegs, and took libsrt's acceptance of a handshake for proof of the key.
But libsrt also accepts the old version 4 handshake, which has no keys in it, and then accepts unencrypted packets.

Reading that design again showed four more faults, each with the same cause: the program that spoke SRT was not ours to account for.

- Its replies were charged to nothing. 30,000 handshakes a second drew 204% of the cap.
- The ffmpegs listened on loopback, where any user of the machine could make the same handshake.
- Video was dated as it left ffmpeg, and not as it arrived.
- The stream was remuxed, which silently dropped data tracks such as SCTE-35.

## Options

| Option | Judgement |
|---|---|
| Keep the proxy, and let through only handshakes whose keys unwrap | Fixes the attack and the cap. It needs the handshake parser, the cookie and the key derivation, which are half of a receiver, and leaves the other three faults. Not built. |
| The `srt-protocol` crate, 0.4.4 | It has the right shape, with no I/O. But it panics by `unimplemented!` or `todo!` on a key length that differs from its own, on an unknown handshake extension and on two control packets, some of which a stranger can send. Read, and not run. |
| Link libsrt | Needs CMake and C++, owns the socket, so that its replies cannot be refused, and would still accept version 4 unless told otherwise. |
| Receive SRT ourselves | About 750 lines, with the cryptography from `ring`, `aes`, `aes-kw` and `ctr`. |

We prefer libraries, but took the last. A live receiver is the small half of SRT: it has no congestion control, no send buffer, and needs no timed delivery,
since viewers have a buffer of their own. The rule is now in a type. `Keys` can be made only by unwrapping under our passphrase, a publisher cannot exist
without `Keys`, and a payload cannot exist except by decryption.

SRT's handshake has no challenge, so a recorded one stays valid. We remember the salt of each that was accepted, and refuse it a second time. That does not
outlast a restart, or reach the standby. [Entry 174](174-replayed-handshakes.md) fixes both.

## Measured

ffmpeg 5.1 with libsrt sent 20 s at 4 Mbit/s through a relay that delays and loses packets in both directions. The figure is how many of 500 pictures were recorded
intact. One run each, on a busy machine.

| Loss | Round trip | 0.2.0 | Now | Our replies, before and now |
|---|---|---|---|---|
| None | 2 ms | 500 | 500 | 21 and 11 kbit/s |
| 5% | 60 ms | 337 | 500 | 29 and 22 |
| 10% | 60 ms | 140 | 500 | 39 and 28 |
| 5% | 200 ms | 9 | 500 | 21 and 23 |
| 5%, with a 256-bit key that changes every 1,000 packets | 60 ms | 336 | 500 | 29 and 22 |

The gain is not a better repair. libsrt delays every packet by its latency, so its default is a short 120 ms. We delay only what follows a loss, and so can wait 500 ms.
An encoder that set a longer latency would have done as well before.

Under the flood the fullest second now holds 33% of the cap with one viewer, and 95.5% with 24. The origin uses 0.26 cores, and the encoder reconnects in 0.1 s.

We have given up libsrt's forward error correction, which is refused by name, and have met no sender but libsrt.

## The other ways in

| Way in | Proof | What it sends |
|---|---|---|
| RTMP | The stream key, which was already compared before any media was kept | The kernel's acknowledgements were charged only by a guess. See below. |
| UDP | None is possible | Nothing |
| A file or a pipe | The permissions of the machine | Nothing |

Plain UDP is how studios move video on their own networks, so we kept it. `--input-from` restricts it to the encoder's address, and the dashboard warns
while it is in use beyond loopback without that.

On the RTMP port, a stranger who repeats an old segment draws an acknowledgement each time.

| | Fullest second, at 30,000 segments a second |
|---|---|
| 0.2.0 | 214% of the cap |
| Read the kernel's count for each connection, and close one that costs over 8 kB | 177% |
| Reset it instead, and look every 10 ms | 129% |
| The same, with the attack kept to connections that the origin has accepted | 95% |

The first guess was wrong because a closed connection lives on in the kernel, and goes on acknowledging. The 129% was one connection in 42 whose handshake had been left unfinished.
Linux answers every stray data segment on such a connection, and has no counter for that: on the gateway's port, 20,000 segments drew 20,000 replies. **That hole is still open, on
every TCP port of ours.** It gives an attacker 52 bytes for 41. A socket filter could drop those segments only by also dropping honest clients' first requests.
[Entry 173](173-stray-segments.md) later closed it.
