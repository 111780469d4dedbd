# 4204. Encrypted open GOPs, again

**The problem.** After an open keyframe, slices tell the decoder to forget pictures that a newcomer never had, and Chromium gives up. [The page takes those commands out](624-more-streams-with-no-idr-picture.md), but it cannot if they are encrypted, nor in CAVLC, where encrypted bits would have to move.

**Another way: change nothing, and supply the pictures.** Before the keyframe, the decoder is given a grey IDR picture, and empty ones up to the keyframe's number. This was tried on clear video from x264, with ffmpeg's decoder, from each of 14 keyframes.

| The pictures that are supplied | No error, and exact pictures |
|---|---|
| None | 0 of 14 |
| The last four, as a sliding window keeps them | 0 of 14 |
| Just those that the true decoder would have held | 14 of 14 |

We had guessed that the window would do. But x264 keeps an older picture in place of a newer one, and only the commands tell which.

**The choice.**

- **Encrypted headers are a limit.** Without the key nothing can learn which pictures to supply. Nor can the origin tell a stream that has such commands from one that has none and plays, so it warns.
- **CAVLC is refused,** if one of its first two keyframes is not an IDR picture. A fix is possible where its headers are clear, and was not built. It needs a writer of H.264 in a page that has under 1 kB to spare, and a look ahead before the first picture. An encoder that makes open GOPs has CABAC too, which plays.

A later such keyframe gets only the warning, so that one odd picture cannot end a match.

**Tests.** `encrypted_open_gops_in_cavlc_are_refused`, and the encrypted streams of `web/test/recovery-points.test.js`.
