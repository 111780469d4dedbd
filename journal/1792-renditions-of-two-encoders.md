# 1792. Renditions of two encoders were lined up by arrival

Found by the outside check of 0.5.0, ingest 13. With 2 s more delay in one, stepping down repeated 33 pictures, and stepping up passed over 50.

**Cause.** Each was dated by its own encoder's clock.

**Fix.** The origin measures the difference, and dates the slower as the promptest. It holds the promptest back by as much, up to 3 s, since a rendition that is 2 s behind another counts as stopped.

| Measure | Result |
|---|---|
| Timestamps | Not built. Two level encoders that were started 2 s apart have the same ones, and would then repeat video. |
| The sizes of frames | Alone, it left the script at 33 and 50. It needs 10 s of a varied picture. |
| **Frames of sound that both have, and then sizes** | None repeated, and none was passed over. |

**Test.** Those in `ingest/encoder_delays.rs`, and `renditions_of_two_encoders_repeat_and_skip.py`.

**Cost.** Every viewer has the slower encoder's delay, and waits that long once. Where neither measure shows anything, the bug stays, as a known issue.
