# 4203. Sound that begins or changes between keyframes

**The problem.** A browser takes no new track once it is playing, so it was silent from where sound began [to the next keyframe](931-sound-that-begins-between-keyframes.md).

**The choice.** If live MPEG-TS lists sound and none has come, the origin declares a track of silence, and names it a stand-in. When the true sound begins, its frames travel in `emsg` boxes as before, and the page plays them in that track.
Every reader but a browser's passes over the stand-in, so apps, HLS and the dashboard see what they saw before.

| Ruled out, and not built | Why |
|---|---|
| Silence that every reader sees | Muxers send sound up to 0.7 s behind its picture, so the silence would overlap its start. Apps and exports would lose that. |
| Having the page make the silence | Its download has under 1 kB to spare. |
| A stand-in for every silent stream | Browsers would not start those unmuted by themselves. |
| A stand-in for a further language | It could become the default, and silence the language that is there. |

Sound began 2 s into a group of 10 s. From 3 to 7 s after that, Chromium decoded 56 and 59 kbit/s in two inputs, and with 0.6.0 nothing. Its picture kept moving.

**The cost.** About 7 kbit/s until the sound begins, by reckoning. `--format mp4` has the silent track too.

## HLS

A player that had joined before a pause in MP2 or AC-3 got silence in AAC, since [the codec was put in a track's name](2661-silence-in-the-sounds-codec.md) only once there had been a pause. It is now there from the first sound, also where DVB lists AC-3 as private data.
Sound that no table has listed yet has no codec to go by.

## A change of layout

Live MP4 output [lacks the sound up to the next keyframe](822-a-change-of-layout-in-an-export.md#what-cannot-be-done). We looked for a fix again, with 2 s of stereo and then 2 s of 5.1 under one declaration of stereo.

| The frames of 5.1 | What ffmpeg decoded |
|---|---|
| As they came | 2.0 s, with errors |
| Each with a program config element | 4.1 s, with none |

So one decoder can be led through it. But those frames contradict their declaration, so other decoders may fail on them where they are now only silent, and nothing like it can change a rate.
Declaring every layout beforehand needs players to switch descriptions within a stream, and there is no end to the list. It stays a limit.

**Tests.** `a_browser_is_given_sound_that_begins_between_keyframes`, `browsers_miss_sound_that_begins_between_keyframes.py`, `a_player_that_joined_before_a_silence_gets_it_in_its_own_codec` and `live_mp4_output_lacks_a_new_layout_only_until_the_next_keyframe`.
