# 1506. Four misses that stay

Nothing here was changed. The machine had three to five times more work than cores throughout, so the times are poor guides, and a small gain could not have been seen.

## A seek with rare keyframes

[1443](1443-one-player-for-live-and-old-video.md) had 0.92 s for 30 s back, against a target of 0.5 s, and we blamed the keyframes. `make rewind-times` now varies those apart from the bitrate. One run each, in ms, as the median and the worst:

| Stream | 30 s back | The start of the log | Back to live |
|---|---|---|---|
| 2 Mbit/s, a keyframe every 2 s | 166, 247 | 517, 687 | 199, 376 |
| 2 Mbit/s, every 5 s | 233, 438 | 436, 732 | 216, 429 |
| 6 Mbit/s, every 5 s | 654, 1,524 | 931, 1,083 | 753, 2,213 |

The first log was of two hours, and the others of ten minutes. The last row had a load of 155 and not 100, and its clip ended after six rounds of nine.

So rare keyframes alone meet the target. What misses it is the bytes since the keyframe, up to 3.75 MB, which are verified again, appended and decoded.
Starting at the keyframe would be quick, but shows a frame up to 5 s too early. Leaving out the second verification would save some of it, but only verified video can reach the screen, and we kept that.

## Old video uses a third of the edge's budget

It may have half, and of that 10/16 steadily, since a lease of 6 s might all be fetched at its end. That is 31%, and the run `rewinders` peaks at 39%. By the same sum:

| Change | Steady share | Price |
|---|---|---|
| Leases of 4 s | 36% | Half as many requests again at the origin |
| Three quarters in place of half | 47% | A live crowd that arrives finds a quarter of the budget, for 16 s |

Neither gain is worth its price. A budget is only a limit, so a broadcaster can set it higher and pay for no more than is fetched.

## A change of match by its page

Nine changes took a median of 1,537 ms by the page, and 928 ms by the player's link. The page's own timings show where it starts behind.
Its HTML has come after about 100 ms, which is two round trips, and its first request leaves at 230 to 320 ms. The player's files came from the browser's cache. The rest was not traced.

Our guess had been that each match downloads the player again, since each has its own path. That can happen only at a first visit.
Letting browsers keep the HTML would save the two round trips, but it says whether the match is over. A site that wants the quicker change sets the player's link.

## Casting

The button has still met only a stand-in for the browser's API. We have no receiver, and one that we wrote ourselves would be another stand-in. The address that it hands over is played by six HLS players.
