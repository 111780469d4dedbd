# 1383. A page that does not watch every frame

**This was undone:** it [let an old frame through](1660-watching-every-frame-again.md).

**The problem.** A tab takes half as much processor again as the rival's. `make tab-cost` gave these cores, on a busy machine, for six of ours and three of theirs:

| Threads | Ours | p2p-media-loader |
|---|---|---|
| The worker | 0.136 | |
| WebRTC, the network and their pipe | 0.177 | 0.063 |
| The page | 0.086 | 0.045 |
| The page's compositor | 0.030 | 0.003 |
| Decoding and drawing | 0.178 | 0.166 |

The third and fourth rows had nothing to do with peers. The page asked to be told of every frame, to know its age, and each answer makes the browser draw the whole page.

**The change.** While the picture is over 2 s short of being hidden, the page asks about one frame and then rests for 280 ms. Meanwhile it takes the screen to hold that frame still, so an age can only err high.
Only the figure that is reported allows for the rest. Nearer to the limit it watches every frame, as before.

One viewer each, side by side, one run:

| | Cores | The page | Its compositor |
|---|---|---|---|
| Before | 0.450 | 0.081 | 0.030 |
| **Resting** | **0.391** | 0.050 | 0.025 |
| And with no animation to hide an old picture | 0.368 | 0.047 | 0.006 |

We keep that animation, since it is what hides a picture when scripts are held up.

`make compare` sees little of this gain, because its own script watches every frame of both players.

**What is left** goes by packets: 290 a second each way. The worker's profile is flat but for the browser's own `write`, at a seventh. Larger packets and a shorter header were not built, for the reasons in [1254](1254-a-sleeping-worker.md).
