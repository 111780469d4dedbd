# 960. A late stream kept viewers on a low rendition

**How it showed.** We attacked [entry 940](940-a-trial-on-waking.md)'s fix with a stream that is always late, as when ffmpeg holds back the pictures of a slow camera. A viewer's line slowed for 15 s, and it stepped down.
If the stream was 2 s late or more, it had not stepped up again 200 s after the line recovered. Before that fix it took under 30 s.

**The cause.** That fix goes by the age of the newest generation that the viewer can play. That age includes the stream's own lateness, which the viewer can never make up.

**The fix.** A viewer has also caught up if that age is within 0.5 s of the least that it has lately seen, and it lacks no old generation. The least age is forgotten by 1 s in 100, since a stream or a path may become later for good.

This is how long after its line had recovered the viewer was back on the best rendition, in one run each.

| The stream is late by | 0 s | 2 s | 2.5 s | 3.5 s |
|---|---|---|---|---|
| Before entry 940 | 21 s | 10 s | 28 s | 2 s |
| With it | 21 s | never | never | never |
| Now | 21 s | 22 s | 21 s | 46 s |

**The cost.** None that we measured. The test of entry 940 still passes.

**The test** is `a_viewer_whose_line_recovers_goes_back_to_the_best_rendition_of_a_stream_that_is_always_late`, in `hostile`.

## Other attacks that day

**A return on a slow line** ([entry 941](941-the-keyframe-before-a-return.md)). We paused a viewer 96 times, with keyframes 1, 2 or 4 s apart, on lines of 1.25 to 2.5 Mbit/s for a stream of 1. Nothing was played late or twice.
On the three faster lines, the video lost afterwards fell from 21 s in all to 16 s. On the slowest it was 75 s and then 76 s. But there, with keyframes 4 s apart, one return took 11.6 s to show a picture where it had taken 1.5 s, and another 0.7 s where it had taken 8.8 s.

**The limit of 4,096 generations** ([entry 900](900-a-long-race-filled-the-origins-memory.md)), by reading. The delay bound is at most 8 s, which holds about 3,800 full generations at the highest rate that a manifest can state.
The objects that are kept also cover every manifest at which a lease can start. So the limit bites only once over 4,096 generations, or about 150 MB, have come within 8 s by their dates, which takes a race.
