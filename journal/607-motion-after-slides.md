# Motion after slides

**How it showed.** We played a stream like a shared screen: 3 s of motion, then 5 s of one picture a second, over and over. Firefox showed almost none of the motion after the first passage.
With no sound, Chromium lost about half of the passages too. Both had come with [the handling of slides](600-slides-and-sound-alone.md).

**The cause.** Each slide was said to last 6 s, for the next to cut short. Firefox shows a frame for as long as it was told, and queues only a few behind it.
And where there is no sound to bound the buffer, the player took those 6 s for video in hand, and jumped ahead of the stream. One step of 0.5 s in ordinary video was enough to make a slide.

**The fix.** A picture whose successor has come gets its true length. Only Chromium, and only with sound, is told 6 s for the latest.
Elsewhere that one is handed over early only after two long steps in a row, and lasts for the shorter of them. If that was too short, the next picture begins early, since a gap would stop a browser until a keyframe.

**The cost.** In Firefox, the sound again waits for a slide that comes much later than those before it, and that slide is then shown ahead of its sound.
With steps of 0.6, 0.8, 3, 0.6, 2 and 2 s between passages of motion, its picture was never blank in 36 s, and at most 4.3 s old.

**The tests** are `web/test/ts-slides.test.js` and `audit/cases/browser/motion_after_slides_is_lost.mjs`.
