# 624. Starting Chromium on CAVLC and on encrypted video

**How it showed.** [The player's changes to headers](449-starting-with-no-idr-picture.md) left out slices in CAVLC, and all encrypted video. A decoder that joined those failed as before.

**The fix.**

- In CAVLC the coded picture follows the header with no padding, so the whole slice is shifted. In MPEG-TS, such a slice is held until its end has come.
- In encrypted video the `senc` box says which bytes are in the clear, and only those are read. Packagers such as Shaka's leave slice headers and recovery points there.
  When a header shrinks, the sample's size and its count of clear bytes are lowered to match. No encrypted byte changes.
- That was not enough. In encrypted video Chromium takes no recovery point for a keyframe, and buffered nothing. It believes the container only if it cannot parse the picture.
  So a Chromium that has had no IDR picture gets an invalid unit before each recovery point, which its software decoder skips. Filler, and a unit of an unspecified type, did not help.

Fragments were given straight to Media Source Extensions in Chromium 156, beginning at each of seven keyframes:

| Stream | Started before | After |
|---|---|---|
| Open GOPs in CAVLC | 0 | 7 |
| Open GOPs, encrypted as `cenc` | 0 | 7 |
| The same as `cbcs` | 0 | 7 |
| Encrypted intra refresh | 0 | 6 |
| Encrypted open GOPs in CAVLC | 0 | 0 |

The one failure with intra refresh was a decoding error, and was not traced. Hardware decoders were not tried, and may well refuse the invalid unit. They then start no more than they did.

**A wrong guess.** Each command to forget a picture was first replaced by an idle one of the same length, so that nothing would have to move.
ffmpeg's decoder then failed with "number of reference frames exceeds max" at all three keyframes. It invents the pictures that it never had, and only its sliding window frees them.

**What cannot be done.** The key is inside the browser's decryption module, so the player can neither read nor shift encrypted bits.
That rules out encrypted CAVLC, and ffmpeg's own encryption, which hides all but the first byte of each unit. The dashboard warns of those too, and closed GOPs are the remedy.
With intra refresh the first pictures are incomplete because the stream has not yet said what is in the rest of them. No player can do better than to show them or to wait.

**The cost.** Until the frame numbers have gone round once, a reference picture in CAVLC reaches mpegts.js only when the next unit does. A shifted slice that has uncompressed macroblocks would be damaged, since those are aligned to bytes.

**The tests** are in `web/test/recovery-points.test.js`. They compare each decoded picture's checksum, for `cenc` and `cbcs`.
