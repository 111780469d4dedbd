# 704. Slides up to 4.5 s apart

**How it showed.** With slides 4 s apart and sound that came on time, Chromium played only the sound.

**The cause.** The player [gives up on slides over 3.5 s apart](600-slides-and-sound-alone.md), since one whose sound waits for the next is two steps old by the end of its turn. If nothing waits, it is only one step old.

**The fix.** In Chromium the limit is 4.5 s if the stream has no B-frames, and no generation since the last keyframe brought more than 1 s of sound.
At steps of 3.6, 4, 4.4 and 4.48 s, every slide was then shown, the element was never emptied, and the oldest picture was 5.9 s. With motion between the slides it was 7.4 s. Each ran for 70 s, once.

**What it costs.** A viewer who is over 3 s behind would find such slides too old, and its sound would break at each. That was not tried.

**What is left.** Held sound, B-frames, `--repackage` and Firefox keep the old limit. After 5 s with no picture the player goes on with the sound alone, as before.

**The test** is "slides 4 s apart are shown in Chromium, unless the sound or a B-frame waits for the next", in `web/test/ts-silence.test.js`.
