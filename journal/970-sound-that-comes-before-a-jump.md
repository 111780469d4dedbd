# 970. Sound that came before a jump kept it open

A second reader attacked [930](930-sound-far-ahead-of-a-ladders-slides.md) and [931](931-sound-that-begins-between-keyframes.md), and found three faults.

## A jump forward was not closed

**How it showed.** A stream's timestamps jumped 14.5 s forward with no pause, and the first thing after the jump was sound. It was sent by UDP, once to each build.
These are the steps in a viewer's MPEG-TS, and the export had the same.

| | Before 930 | With 930 | Now |
|---|---|---|---|
| `--repackage`, picture | None | 14.7 s | 0.37 s, which is how far the sound led |
| `--repackage`, sound | 14.4 s forward, and back | 14.3 s | None |
| `--ladder`, picture and sound | None | 15.0 and 14.3 s | None |

With hand-made packets, one frame of sound that was stamped an hour ahead moved all that followed by an hour. A real outage of UDP was closed by all three builds, since another reader begins after it.

**The cause.** 930 kept sound that was far ahead from its very first frame. So the sound seemed to have got to the next picture first, as it does over a still.

**The fix.** Sound that is over 10 s ahead joins the open chunk only once it, or the next picture, is a second further on. Until then it waits for the next chunk, which is where it belongs after a jump.
It is dropped if its track goes on where it was.

**The cost.** Sound that comes back after over 10 s, to a picture that is still open, waits for a second. If the input ends within that second, and over 10 s after its last picture, that sound is dropped.
A ladder's ffmpeg is given just the same before it is replaced at a jump.

## Sound went back after a still

If an encoder started again after sound had gone on alone, and its first chunk had no sound, the picture was put where the last picture had ended. The new sound then overlapped the old by the length of the still.
Sound that had begun between keyframes was not counted at all. A jump is now closed no further back than to where lone sound had got to.

## Late languages changed places

Two tracks that began between the same keyframes both had no language, so the muxer fell back on the order in which they were listed. A player that had chosen a PID then heard another language, for good.
A track is now known by its language if that is its own, and else by its id. Tracks with no language therefore keep their PIDs too, unless a ladder or a new program map renumbers them.

The program map also kept its version when the keyframe gave a late track its language, so players that go by the version never learned it. It now has another until then.

**The tests** are `a_jump_forward_is_closed_though_its_sound_comes_before_its_picture`, `one_frame_of_sound_with_a_wild_timestamp_moves_nothing`,
`sound_does_not_go_back_when_an_encoder_starts_again_after_a_still`, `each_track_keeps_one_pid_in_whatever_order_they_begin` and `a_map_that_gives_a_late_track_its_language_has_a_new_version`.

## Two suspicions that were not bugs

- **An ffmpeg for late sound that always fails** was started once in 28 s. The ladder's was then replaced by one that took both tracks. All 700 pictures were recorded, and the late track lacked a second.
- **An export to a pipe that needs a second file** writes everything, and then fails and says to name a file. [That is as designed](252-an-exported-mp4-has-one-timeline.md).
