# 800. SRT that cannot be altered on its way

[An attacker can still alter it](808-gcm-can-be-downgraded.md), by a way that we had missed.

**How it showed.** A relay between an encoder and the origin flipped one bit in each of 28 SRT packets. The origin signed 25 altered frames of 200.

**The cause.** SRT's usual cipher, AES-CTR, [does not authenticate packets](561-the-encoders-path.md).

**The fix,** for encoders that can do better. With `--srt-gcm` a port takes only SRT's AES-GCM. An altered packet then counts as lost, and is asked for again.
With libsrt 1.5.5 behind the same relay, every frame was as in a run with no fault, with keys of 16 and of 32 bytes that changed every 200 packets.

- **It must be required, and not just offered.** Nothing authenticates the byte that names the cipher, so an attacker would change it.
- **A recording publishes nothing,** even at an origin that has lost its disk. Each packet's tag covers the socket id, which the origin draws afresh. The replayed handshake still ends the encoder's connection.
- **Encoders of 1.5.2 and 1.5.3 are refused.** They leave the low half of the sequence number out of the nonce, and repeated nonces let a listener forge tags.
- **A newer encoder does the same** if an attacker lowers the version in our reply. Its nonces are then the sound ones of packets 0 to 32,767, so we take those numbers only as a proved stream passes them. We worked that out from libsrt's source, and did not mount it.

**What it cost.** One connection in 65,536 begins among those numbers, and is dropped after 5 s. Keys of 24 bytes are refused. Nothing changes without the flag.

**What is left.** It cannot be the default. libsrt has AES-GCM only if it is built with `ENABLE_AEAD_API_PREVIEW`, which is off even in 1.5.5. Debian 12's ffmpeg ignores `cryptomode`, and is refused with the reason.
For such encoders no receiver can tell altered video from real, so a tunnel is still the only defence. Someone on the path can always drop packets, or end the connection.

**Tests.** Those in `gcm`, in `crates/server/src/ingest/srt/tests.rs`. No test in the repository has a real encoder with AES-GCM, since Debian 12 has none.
