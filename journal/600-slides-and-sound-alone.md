# Slides, and sound with no picture

**How it showed.** Since [the player goes by the age of its frame](373-the-age-of-the-frame-on-screen.md), a slide show of one picture in 2 s went blank 10 times in 40 s, and lost its sound meanwhile.
With `--repackage` and one picture in 3 s, even an app played almost nothing. And when a stream's picture stopped, browsers played none of its sound.

**The causes.** A picture in MPEG-TS has no length, so it was taken to end when the next began. mpegts.js then held it for one or two more, to learn its duration. And a browser plays only what both tracks cover.

**The fixes.**

- Once pictures come 0.5 s or more apart, the page hands each to the browser as soon as its last packet has come, which is known by its padding. It is said to last 6 s, and the next cuts it short (`web/src/ts-slides.js`). That [suits only Chromium](607-motion-after-slides.md), and only with sound.
- When it repackages, the origin takes a picture to be whole once 0.5 s of sound has come with no more of it.
- After 5 s of sound with no picture, the page goes on with the sound alone, until a keyframe. That is the mirror of [leaving out the sound](374-when-the-sound-stops.md). The state is `waiting`, and a site's fallback does not start.

We watched each case once for about a minute, on a very busy machine. The sound came from ffmpeg, which holds it back until the next picture.

| Pictures | Chromium | Firefox |
|---|---|---|
| 2 s apart | Never blank, and 6.2 s old at most | Never blank, and 6.4 s |
| 3 s apart | Never blank, and 7.1 s | Blank for 7 s, once |
| 2 s apart, with `--repackage` | Never blank in one run, and for 1 s in another | Not tried |
| 3 s apart, with `--repackage` | Blank for over half of the time | Not tried |
| 4 to 7 s apart | Sound alone. With `--repackage` at 7 s, nothing. | Sound alone |

**What remains.** If a slide's sound comes only with the next slide, it is two intervals old by the end of its turn. So slides over 3.5 s apart cannot be shown within the limit on delay, and each try would break up the sound.
The page then keeps to the sound. Dating a slide by the sound would show it, but would also show pictures over 8 s old. A viewer who joins while there is no picture still waits for a keyframe.

**The cost.** The sound breaks as the picture goes and as it returns. A picture that stood still for between 5 and about 6 s used to resume at once, and now waits for a keyframe.
`ts-slides.js` uses private names of mpegts.js, whose version is locked.

**Also seen.** Firefox restarted a stream with only sound three times a second. Its error was `OnMediaSinkAudioError`: our machine has no sound card, and Firefox plays nothing without one unless there is a picture.
Given a PulseAudio server, it did not restart in 30 s.

**The tests.** "a slide is shown though the next has not come" and "a picture that has stopped is removed, and the sound goes on alone" in `web/test/screen.test.js`, `web/test/ts-silence.test.js`,
`a_slide_of_no_stated_length_does_not_wait_for_the_next`, `a_browser_is_not_kept_waiting_for_a_picture_that_has_stopped`, and `audit/cases/browser/slide_show_keeps_going_blank.mjs`.
