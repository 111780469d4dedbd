# 1443. One player for live and old video

**The problem.** The page's player is built so that it cannot show an old picture ([373](373-the-age-of-the-frame-on-screen.md)). It must now do so when asked, in a site's own `<video>`, with little added to the first download.

| Design | Judgement |
|---|---|
| Keep minutes in the element's own buffer | The browser evicts when it likes, and any change of source empties it |
| A second element, as for the fallback | The library has only the site's element, and captions, keys and picture-in-picture belong to that |
| **Keep verified generations, and start the same player afresh at each seek** | Memory, the log and the return to live are one path. Each seek decodes from a keyframe |

Live calls go on arriving while the viewer is away, and those since a recent keyframe are kept. To return is to make them again with the element hidden, seek, restore the limit on delay, and only then show it. So it does not wait for a keyframe.

We had planned a third WebAssembly module, like the opening's 78 kB. A second instance of the core that is already compiled needs no download. The first download grew by about 4 kB.

A pause changes nothing until play is pressed, so it costs no server anything, and a pause of under a second stays live. It goes on from 0.2 s earlier, since a generation's frames share one date.

## Times

`make rewind-times`: Chromium, a paid stream of 2 Mbit/s with a keyframe every 2 s, nginx, a round trip of 40 ms, and a machine with three times more work than cores. From the call to a moving picture of the right frame, in ms:

| | Median | Worst | Runs |
|---|---|---|---|
| 30 s back | 135 | 207 | 9 |
| The start of a two-hour log | 523 | 714, which was the first | 9 |
| Elsewhere in it, not cached at the edge | 663 | 795 | 9 |
| Back to live | 146 | 236 | 18 |
| After a pause | 176 | 211 | 9 |

Each seek decodes from a keyframe, so rarer ones cost more. At 6 Mbit/s with B-frames and a keyframe every 5 s, beside two other browser tests, seeks in memory took 485 to 917 ms, one in the log 1,847, and returns 287 to 755.

## Who stays in the swarm

A viewer who watches from the log would download the stream twice. One that forwards is worth that to the swarm, and one that forwards nothing for 30 s is not, so that one leaves. So does one whose leases run out at the lowest rendition.
Its return is a new join, which took 0.4 s once on a round trip of 20 ms, and may be queued.

**What is left.** Memory holds only what was received, so a goal that was missed comes from the log. Viewers do not send old video to each other.
