# 1050. Each of the origin's HLS segments begins at a keyframe

**How it showed.** Once, in a whole `make test`, the frame numbers that hls.js showed went 218, 223, 217, 222, 15, 3, 254. Chromium's own HLS player also failed most of its starts.

## The causes

With keyframes 2 s apart, segments of 28 frames with a keyframe took turns with segments of 22 without. The first kind had parts of 12, 12 and 4 frames.

1. **hls.js passed over the part of 4 frames.** ffmpeg, given the clip without frames 224 to 227, also draws 217 and 222 in that order, and is wrong until 250.
   By stopping half of a browser's processes at random, for up to 0.5 s, we saw it once in 66 visits. The playlist that ended the segment came while its second part was being parsed.
   hls.js never asked for the third, stood for 3.5 s, and went on into the segment with no keyframe. Holding only the page's thread never showed it, in 76 visits.
2. **hls.js stayed black for good.** [`EXT-X-START`](103-real-caches.md) could name a segment's very start. hls.js made that 10.000000000000002, so 10 was in the segment before, which had no keyframe.
3. **Chromium's own player fails if it has loaded all its segments before it begins to play.** Ours could be kept by the browser for 60 s, so on a second visit they came at once.

## The options

| Option | Result |
|---|---|
| Move the start 50 ms into its segment | It would fix only the second cause. It is in, for `swarmcast watch`, whose segments stay short [for VLC](73-an-encoder-returns.md#hls) and have no parts. |
| A target duration that grows with the keyframe interval (not built) | RFC 8216 forbids it |
| **Cut at keyframes, and fix the target at 2 to 4 s from the first 3.5 s of video** | Chosen. The least is 2 s, because scene cuts can hide the true interval at first. |
| **Let only shared caches keep segments** | Chosen. Dropping the dates, the parts, the start tag, the large numbers or the playlist's lifetime each made no difference: 4 or 5 failures in 14, against 5. |

| | 0.4.0 | Keyframes | And no browser cache |
|---|---|---|---|
| hls.js, stopped at random: black, and broken, of 66 | 9, 1 | 0, 0 | |
| hls.js, its page held for 0.7 to 5 s: black, of 48 | 9 | 0 | |
| Chromium's player, 50 Mbit/s and 40 ms: failed starts of 14, in three rounds | 11, 12, 12 | 2, 1, 4 | 0, 0, 0 |
| The same with no limit and 20 ms, of 24 | 19, 21, 22 | 3, 4, 19, 21, 22 | 16 |

The machine was busy throughout. Six browsers visited at a time, so their failures are not independent. Our wrong guess was that keyframes alone would fix Chromium's player.

## What it costs, and what is left

- Players of whole segments are told to stay 6 s behind, where it was 4. hls.js was 3.8 and 4.1 s behind through nginx. The origin keeps twice as many seconds in memory.
- hls.js still passed over a last part, once in 114 visits. That now loses two frames, and breaks no picture.
- Keyframes over 4.5 s apart, or further apart than at first, still give segments with none.
- On a very fast link Chromium's player still fails. With ffmpeg's HLS, from a plain web server, it failed 0 to 4 starts of 24.

## The discontinuity sequence

It began at three times the Unix time, which Android's player cannot read into 32 bits. It must still rise across a takeover, so it is now the seconds since 2020. We did not run that player.
