# 950. A jump that the sound made first was left open

**How it showed.** We attacked [the fix for a ladder's slides](930-sound-far-ahead-of-a-ladders-slides.md) with 24 s of MPEG-TS by UDP, whose timestamps jumped an hour forward. The sound jumped 0.3 s before the picture, as it may at a splice.
With `--ladder`, the viewer's output and the export both had a hole of an hour. Before that fix they had none. A unit test showed the same with no ladder, if the jump fell between two frames of sound that followed one picture.

**The cause.** That fix kept all of a ladder's sound that was ahead, and took a single frame beyond a jump for sound that had gone on alone. The sound then seemed to have bridged the hour, so the picture's jump was not closed.

**The fix.** Another reader found the same fault at the same time, and we kept [that fix](970-sound-that-comes-before-a-jump.md), which passes this entry's test too.
Ours let a ladder's sound be ahead by 16 pictures, and so left a shorter jump open in a slide show.

**The test** is `a_jump_forward_is_closed_though_the_sound_makes_it_first`.
