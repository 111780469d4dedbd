# 449. Starting Chromium with no IDR picture

**How it showed, and the cause,** are in [journal 438](438-chromium-and-open-gops.md).

**The fix.** The player changes two headers in place, after the generation has been verified and before the decoder sees it. No coded picture changes.

- With open GOPs, commands to forget a picture from before the decoder's first keyframe are taken out of the slice headers. If none is left, the decoder forgets its oldest picture by itself.
- With intra refresh, each recovery point is made to say that it needs no further frames. Chromium then takes it for a keyframe.

Fragments from x264 were given straight to Media Source Extensions, with software decoding, beginning at each of seven keyframes:

| Stream | Started before | After |
|---|---|---|
| Open GOPs, `veryfast` | 2 | 7 |
| Open GOPs, `medium` | 2 | 6 |
| Open GOPs, `slower`, with no adaptive B-frames | 0 | 7 |
| Intra refresh | 0 | 6 |

That was a prototype of the same changes. Its two failures were not traced. After a failure the player tries the next keyframe.
With the real player, Chromium and Firefox each joined both kinds of stream, as CMAF and as MPEG-TS, and played on to the end at 55 s. Safari and hardware decoders were not tried.

**The cost.** With intra refresh the first pictures are incomplete, for most of one refresh. The page is about 3 kB larger, and looks at the start of every NAL unit.

**What is left.** Encrypted video is not touched. Nor are slices in CAVLC, in which the whole picture would have to be shifted. So the dashboard still warns.
[Journal 624](624-more-streams-with-no-idr-picture.md) takes up both.

**The tests** are in `web/test/recovery-points.test.js`, and `audit/cases/media/browsers_never_start_on_open_gops.py` now passes.
