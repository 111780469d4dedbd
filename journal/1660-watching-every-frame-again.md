# 1660. The page watches every frame again

**The problem.** "Two machines play a scenario" failed in CI, and said only that its report had failed. The report had counted frames as too late: two tabs are frozen for 10 s in that test, and one showed what it held when it woke.

**The cause** was [the rest between frames](1383-watching-fewer-frames.md). A page that is frozen while it rests has asked about no frame, so the browser can draw it before any of its scripts has looked at a clock.
The animation that hides an old picture usually covers for that. But it goes by the time of the frame being drawn, and that can date from before the freeze.

We ran that scenario ten times, and twice one in which five tabs are frozen six times each, on a busy machine:

| | Runs with a late frame, of 12 | Old frames drawn before the page had looked, in 80 wakings | Of those, not hidden by the animation |
|---|---|---|---|
| Resting | 11 | 50 | 3 |
| **Watching every frame** | 0 | 0 | 0 |

**Options.**
- Have the test read the element's opacity. That would excuse 47 of the 50, and the other three are real.
- Look at the clock when the animation ends. It had not ended in those three.
- **Delete the rest.** It saved 0.06 of a tab's 0.45 cores, and promise 2 comes first.

The test is unchanged, but that it now prints the report when that fails.

## Another test that failed once

`the_picture_moves_within_3_s_of_an_srt_encoders_return` failed once, with about 90 processes waiting for 32 cores: VLC on HLS froze for 3.3 s. In six more runs of it and its twin by RTMP, that was 2.0 to 2.2 s.
VLC's first new picture came at 3.2 or 3.3 s in all seven. So the test passes only because VLC first shows a little of the old encoder's last segment. We changed nothing. [Journal 73](73-an-encoder-returns.md#hls) has what was tried to hurry VLC.
