# 971. Two limits of slide shows that stay

[930](930-sound-far-ahead-of-a-ladders-slides.md) left these. Each had one trial, with hand-made packets, and neither trial was kept.

## Sound that waits for the first slide

A recording begins with a keyframe, and a ladder's ffmpeg puts out its first only once it has about five. Up to 16 MB of sound waits for that. Beyond it, what has waited is lost: 759 of 90,000 frames were left.
That was shown with hand-made packets, and not with ffmpeg.

**The trial** lifted the limit, and all 90,000 were kept. But one still picture with sound then takes about 64 MB of the origin's memory an hour, without end, and a crash loses all of it.
Any other limit only moves the loss. [Pushing the pictures out of ffmpeg](932-pushing-pictures-out-of-ffmpeg.md) has failed so far. Keeping the sound on disk was not tried.

`a_ladder_keeps_the_sound_that_comes_long_before_its_first_slide` is marked.

## Slides with no sound

Three slides 12 s apart were sent with `--repackage` by UDP, by a pipe and from a file, once each. Each export had all three, 0.04 s apart.
The last slide of an ffmpeg that is replaced lasts 40 ms too, since its reader never sees the next. Where there is sound, that keeps the time.

**The trial** took a step of up to ten minutes between two keyframes for a duration, if there was no sound. The slides were then 12 s apart.
But a silent camera that sends only keyframes, and whose timestamps jumped by five minutes, then had a picture that lasted five minutes. The two streams differ in nothing that the packager is sure of.

Nor could it help where the slides go to different readers: at a new ffmpeg, or by UDP, where the origin took each pause for an encoder that had gone.
An export could keep the time that passed by the dates of the generations. That would put every outage into every export as a gap, and was not tried.

`slides_with_no_sound_keep_their_times` is marked.
