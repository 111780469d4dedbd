# 1461. Carried sound that drifts

[1031](1031-sound-that-drifts.md) mended the sound that the origin packages, and left input that it carries byte for byte unmeasured. `carried_sound_drifts_from_the_picture.py` measures that, as the change in the sound's lead over 55 s in Chromium, with a sound card that is 0.5% off.

| | Control | Slow | Fast |
|---|---|---|---|
| MPEG-TS, three runs | 6-9 ms | 2-15 ms | 41-52 ms |
| Fragmented MP4, two runs | 7-11 ms | **261-282 ms** | **240-259 ms** |
| The same with the fix, one run | 2 ms | 14 ms | 7 ms |

mpegts.js already drops and adds frames. Nothing did for MP4.

| Option | Judgement |
|---|---|
| Drop or add frames at the origin | The input would no longer be carried as it came, and encrypted chunks cannot take a new frame. |
| Seek in place now and then | The browser decodes again from a keyframe, which is a visible stop. |
| **Move each chunk to where its sound is heard** | It changes only the offset that each chunk is given anyway, so it works on encrypted video, and loses no sound. Chosen. |

## What is left

A chunk moves by under a millisecond, which we took to be the overlap at which Chromium cuts sound. That follows 0.47% with chunks of 200 ms, and 470 ppm with chunks of 2 s. Only AAC is followed. Firefox was not measured.
