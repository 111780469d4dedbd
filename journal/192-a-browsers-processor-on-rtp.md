# 192. A browser's processor time on RTP

**The goal** was at most 1.25 times p2p-media-loader's. [On data channels](141-a-tabs-processor.md) it was 1.5 in `make compare` and 1.8 in `make tab-cost`.
On RTP it is about 1.35 and 1.45. **The goal is missed.** The first ratio is the lower because both players there also pay for our reading of the screen.

## Where it goes

`make tab-cost`: sixteen Chromiums on an idle virtual machine of 32 cores, with decoding and drawing in software. Cores for each, as medians of three runs by turns.

| | Swarmcast | p2p-media-loader |
|---|---|---|
| The worker | 0.095 | |
| WebRTC's thread | 0.077 | 0.048 |
| The network process, and messages to and from it | 0.082 | 0.094 |
| The page's thread and its compositor | 0.056 | 0.034 |
| Decoding, drawing and the rest | about 0.16 | about 0.15 |
| All, in each run | 0.475, 0.477, 0.462 | 0.325, 0.331, 0.301 |

The profile is flat. Our script and WebAssembly are under a third of the worker, and their largest part, the decoder, is 1% of the whole. The rest is the browser handing each packet on:
for about 290 packets a second each way, the worker wakes 340 times, WebRTC's thread 570 and the messaging thread 470. The rival takes two thirds of its video over TCP from a server with no cap, and forwards two fifths as much.

## What we tried

Each set took turns three times on an idle machine. A run's level drifts by up to 15%, so the last column divides each by its own decoding thread.

| Variant | Cores | Against the first of its set |
|---|---|---|
| As it is | 0.536, 0.495, 0.508 | |
| Seven parents, where it keeps twelve | 0.504, 0.458, 0.487 | 3% less |
| No check of the picture's age at each frame | 0.453, 0.436, 0.461 | 9% less |
| Timers on a grid of 8 ms, larger orders of blank frames, a faster cipher, and fewer reports and repaints | 0.491, 0.446, 0.421 | 7% less |
| As it is, again | 0.443, 0.473, 0.505 | |
| What we could ship of the last: timers at least 8 ms apart, and the reports as they were | 0.466, 0.459, 0.503 | 3% less, which is within the noise |

**We kept none.**

- A grid delays every timer, and can make the pacer wait longer than its burst. Spacing the timers is safe, but we could not show that it helps.
- The check at each frame makes the browser run its rendering steps, which a playing video otherwise spares it. But it is what [covers an old picture](106-real-crowds.md#a-tab-that-wakes-shows-what-it-had-in-hand)
  when a page wakes from a freeze, and promise 2 comes first.

Those two together would come to about 1.25. The other way there is fewer wake-ups for each packet: a parent could send a child its share of a generation in one burst. That adds delay at every hop, and we have not tried it.
