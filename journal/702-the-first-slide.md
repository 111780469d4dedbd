# 702. The first slide waited for the second

**How it showed.** We played 4 s of motion and then a still of 4.6 s, over and over, with sound that came on time. In 24 s Chromium was emptied twice, and played 62% of the time.

**The cause.** A picture was known to be [a slide](600-slides-and-sound-alone.md) only by the step before it. So the first after motion, or after a start, stayed in mpegts.js until the next came.
The sound stopped meanwhile, and play was then a whole step further behind.

**The fix.** In Chromium, a picture is also a slide once 0.5 s of later sound has come with no more of it. The same stream was then never emptied, and played 98% of the time. Each was run once, on a very busy machine.

**What it costs.** Nothing that we saw. It does not help in Firefox, with B-frames, or if the muxer holds the sound until the next picture.

**The test** is "in Chromium the first slide does not wait for the second", in `web/test/ts-slides.test.js`.

## What is left

- **Steady slides over 3.5 s apart** still play as sound alone, unless [the sound is on time, in Chromium](704-slides-up-to-four-and-a-half-seconds-apart.md).
- **Slides with B-frames.** A picture is sent up to two steps before its turn, and its age counts from then. With steps of 0.6, 0.8, 3, 0.6, 2 and 2 s, Chromium was emptied 2 and 3 times in two runs. Steps of 1 s played whole. `audit/cases/browser/irregular_slides_with_b_frames.mjs` shows it.
- **A viewer who joins with no picture** hears nothing, since the core starts only at a keyframe. Marking sound as a keyframe would mislead takeovers and changes of rendition, so that was not tried.
