# 561. Someone on the encoder's path

Someone who can read and send on the encoder's path can alter SRT video, replay a handshake to an origin that has lost its disk, or read RTMP's key. We looked for a fix that needs only the origin to change, and found one more fault instead.

## Fixed: a replay as a change of keys

A recorded handshake was refused as a handshake, but its keys were taken if they came as a change of keys on the live connection. The earlier connection's packets then decrypted, and were signed.
A change of keys is now refused if its salt is that of another connection. libsrt keeps its salt when it changes keys, and a new salt is still taken. It costs nothing.
The test is `the_keys_of_an_earlier_connection_are_not_taken_as_new_keys`.

## Why the origin alone cannot fix the rest

**Altered video.** SRT's AES-CTR maps every ciphertext to some plaintext. An altered packet is exactly what the encoder would have sent for other video, so a receiver that refuses it also refuses that video from the real encoder.
MPEG-TS has no checksum over pictures, and in counter mode an attacker can correct the CRC of a table.

**A replay after the disk is lost.** Nothing that the caller sends depends on both the passphrase and a value that the listener chose. An origin on an empty disk is in the same state as on its first start, and gets the same bytes, so it must give the same answer.
The default input key is kept on that disk, and so is new when the disk is. The replay needs an operator who has set the same key again. [Entry 174](174-replayed-handshakes.md) has why we do not challenge the caller with damaged keys.

**RTMP's key.** The encoder sends it in the clear before the origin has any say.

| What would work | Why it is not here |
|---|---|
| SRT with AES-GCM | The libsrt in Debian 12, 1.5.1, cannot send it, so we could not test it. CTR would have to be refused too, or an attacker would ask for that, and we have met no encoder that sends anything else. [Since built](800-srt-with-gcm.md), as an option. |
| RTMPS | It is another protocol to maintain. A TLS proxy in front of a loopback port does the same today. |
| A tunnel, by SSH or a VPN | It works with every encoder, and [the guide](../docs/broadcaster/operating.md#inputs) now shows it. |

The two marked tests in `crates/server/src/ingest/srt/tests.rs` stay.
