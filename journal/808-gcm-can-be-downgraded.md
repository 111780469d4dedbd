# 808. AES-GCM does not keep libsrt's video from being altered

[Journal 800](800-srt-with-gcm.md) said that with `--srt-gcm` nobody on the encoder's path could alter the video. That is not so.

**How it showed.** We put a relay with no key between libsrt 1.5.5 and a real origin.

| What the relay did | Result |
|---|---|
| Nothing, or flipped a bit in every 50th packet | No frame was altered |
| Lowered our version in the handshake | Nothing was published |
| Lowered it in mid-stream for 70 packets, raised it again, and then altered 34 packets | A viewer played 25 altered frames, of 384 |

**The cause.** libsrt takes its peer's version from control packets at any time, and nothing authenticates them. Told an old one, it repeats a nonce.
Packets under one nonce show how to change any other under that key, and keep its tag good. They also share a keystream, so they give away what is in them. `minversion` did not stop the repeats.
Journal 800's defence covers only a version that is lowered from the start.

**Why the origin cannot fix it.** The relay withholds the packets that repeat a nonce, so the origin sees only a loss. Ending the connection at every loss would not do either, since the relay can first hold back sound packets, and alter those.
The encoder must ignore those control packets, and that is a change to libsrt.

**What we changed.** The documents and the flag's help no longer say that it does away with the tunnel. It still stops plain bit flips, and recordings.

**Test.** `an_encoder_that_was_made_to_repeat_a_nonce_cannot_have_its_packets_altered` is expected to fail.
