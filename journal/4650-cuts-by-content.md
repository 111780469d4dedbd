# 4650. Cuts by content

**The problem.** A standby goes on from the log in the middle of a group of pictures. For that it must find the log's end in its own feed. And a viewer that is ahead of that log, or between two parted origins, goes on only if both made the same generations. Release 0.6 cut by its own clock, and its packager remembered where it had begun.

## Where to cut

| Option | Verdict |
|---|---|
| Cut by our clock, and only search for the log's end | It finds the end, and changes nothing else. But the next cuts differ, and a standby that was forced to cut differently with its log 1 s behind lost 37, 19 and 2 frames. |
| Count four frames, only with a partner | The first form. That is 67 ms at 60 frames a second, and never ends in a still. |
| By the PCR, in MPEG-TS | ffmpeg writes one every 80 or 100 ms, so generations would last up to 200 ms. Not built. |
| **By the parts' own durations and sizes, and search as well** | Chosen. |

The limits are as before: 150 ms with 16 blocks, and 300 ms with fewer. A generation is now cut with its last frame, which at 25 frames a second is 120 ms after its first. MPEG-TS has no durations, so a picture that is seen to end is taken to last as long as the one before, and the sound keeps time during a still.

A generation that is still open after 450 ms is cut by our clock. The other origin may not do the same, so the standby does not rely on its own cuts. The log ends as many bytes after its keyframe as it does in the feed, the hash confirms that place, and the rest is cut again from there. Null packets are alike everywhere, so they count only with the generations before them.

## The sound's clock

A frame of sound follows the one before exactly, and whole frames are added or dropped to keep it in step. So its place depends on the first frame that the origin read.

| Option | Verdict |
|---|---|
| Round the first frame to a grid | The first form. Two origins round a stamp that lies halfway to different sides, for good. It also moved everybody's sound by up to half a frame. |
| Any other rule with no memory | Every rounding has an edge, and stamps that jitter across it would add and drop frames of sound that plays well today. |
| Send the clock in the manifests | The log has it already, in each chunk's `tfdt`. |
| **Read it from the log** | Chosen. Where a logged chunk is the same as ours but for the start of its sound, our clock is moved by the difference. An origin that follows no log is untouched. |

Chunks are numbered by their first millisecond. A cue now goes with the chunk that is open at its place in the stream. It used to go with the first that its read completed.

## What was measured

`cuts.rs` gives 32 of ffmpeg's feeds to two origins, six times each. One joins at a random place, and they get reads of different sizes. In FLV and MP4 every generation was the same from the joiner's first keyframe. In MPEG-TS they were the same from its second.

Against 0.6, 159 pairs of simulated runs had a median change of -11 ms in the median delay, and of +0.0005 in `wire_cost`. Those builds also differ in the first form of terms, and in what the lab runs. Four sets were worse. With only the cuts changed, `offices_lose_a_tracker_and_the_origin` and `uplinks_fall_behind_a_weak_crowd` were not.

The other two sets are one scenario, `softening_is_slow_to_make_room`. Its `served` fell from 0.847, 0.825 and 0.873 to 0.770, 0.763 and 0.752, though on seven other seeds the means were 0.804 and 0.810. The earlier cut had made the stream seem faster, by up to 5% in its first second. With the last frame's time counted, those three seeds gave 0.850, 0.815 and 0.832. The other sets were not run again.

## What is left

Subtitles that are timed by their arrival, and the timestamps of carried MPEG-TS after a change of encoder, still depend on the origin. Both could be taken from the log as the sound's clock is.

## Wrong guesses

- That MPEG-TS would agree from the first keyframe too. The sound of its first chunk may have been sent before it, and a correction of drift may have been pending.
- That it was enough to set the sound once for each read. A long read holds many chunks, and corrections among them.
