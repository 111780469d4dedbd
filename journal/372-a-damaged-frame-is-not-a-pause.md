# A damaged frame is not a pause

**How it showed.** With 1 datagram in 97 lost between the encoder and the origin, every Chromium viewer stopped as "Paused", and stayed so once the feed was clean.

**The cause.** Chromium fires `pause` after `error`. The player took that for the viewer's pause, and makes no new source while it is paused.

**The fix.** A `pause` is ignored while the element has an error, so a new source begins at the next keyframe.

We did not make repeated errors end in `no-video`. That state is final, so ten bad seconds would again stop the audience for good. After three sources in a row with no picture, the dashboard is told that the viewer cannot decode, and the player goes on trying.
For the same reason, once there has been a picture, an unsupported codec is final only at the third try: one damaged header can name a codec that does not exist.

**The cost.** Each error loses the video up to the next keyframe. A stream that can never be decoded is tried again at each one.

**The tests.** "the picture goes on after a frame that cannot be decoded" in `web/test/screen.test.js`, and `audit/cases/browser/decode_error_stops_playback.mjs`.
