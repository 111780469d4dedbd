# 2608. Unlike encoders were lined up by the worst case, or by clocks

Found by the third outside check: a main encoder's return over a smaller backup skipped 8 s, which [journal 1780](1780-lining-up-two-encoders.md) had caused. And over a still scene, an export of two encoders' folders [went by the clocks](1878-two-encoders-lag.md), and repeated 75 pictures.

**Cause.** Only names and sizes of frames were compared, and unlike encoders share neither.

| Option | Judgement |
|---|---|
| Stay on the backup | Not built. It may be a slate. |
| Compare coded sound | Not built. Each encoder usually codes its own. |
| **Have ffmpeg decode both** | Works for any codec, size and rate. |

**Fix.** Pictures become 16 by 9, and sound 4 kHz. Four probes of 3 s are sought in the other by how they change. A fit counts if it is good, has no rival, and no other probe disagrees.
Live, that is done on another thread once both have sent 7 s, and then ever more rarely, so that it is known before a failure. `export` does it where sizes show nothing.

**Tests.** Those in `ingest/likeness.rs`. `return_of_the_main_encoder_skips_8_s.py` now lacks 0.3 s, and `join_over_a_still_scene_goes_by_the_clocks.py` has every picture once.

**Cost.** Decoding up to 20 s of each encoder, every 5 minutes in the end.

**What is left.** With no ffmpeg, too little in common, or a still picture over silence or a steady tone, the old rules hold. Two origins do not compare decoded video, since neither has the other's input.
