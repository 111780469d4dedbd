# 624. Starting Chromium on CAVLC and on encrypted video

**How it showed.** [The player's changes to headers](449-starting-with-no-idr-picture.md) left out slices in CAVLC, and all encrypted video. A decoder that joined those failed as before.

**The fix.**

- In CAVLC the coded picture follows the header with no padding, so the whole slice is shifted. In MPEG-TS, such a slice is held until its end has come.
- In encrypted video the `senc` box says which bytes are in the clear, and only those are read. Packagers such as Shaka's leave slice headers and recovery points there.
  When a header shrinks, the sample's size and its count of clear bytes are lowered to match. No encrypted byte changes.

**A wrong guess.** Each command to forget a picture was first replaced by an idle one of the same length, so that nothing would have to move.
ffmpeg's decoder then failed with "number of reference frames exceeds max" at all three keyframes. It invents the pictures that it never had, and only its sliding window frees them.

**What cannot be done.** The key is inside the browser's decryption module, so the player can neither read nor shift encrypted bits.
That rules out encrypted CAVLC, and ffmpeg's own encryption, which hides all but the first byte of each unit. The dashboard warns of those too, and closed GOPs are the remedy.
With intra refresh the first pictures are incomplete because the stream has not yet said what is in the rest of them. No player can do better than to show them or to wait.

**The cost.** Until the frame numbers have gone round once, a reference picture in CAVLC reaches mpegts.js only when the next unit does. A shifted slice that has uncompressed macroblocks would be damaged, since those are aligned to bytes.

**The tests** are in `web/test/recovery-points.test.js`. They compare each decoded picture's checksum, for `cenc` and `cbcs`.
