# 1052. Browser tests say who feeds whom, and when they were starved

## Who feeds whom

The origin divides its seeding by uplinks, so [the first viewer may be the one that is fed](870-either-browser-may-feed-the-other.md). Eight tests still waited for the first to forward.

| Kind | Tests | Now |
|---|---|---|
| Two browsers alike | Upload off; a separate tracker; the package; the script tag | The cap is as narrow as before. `giverAmong` finds the one that forwards, and the same assertions are made of it. |
| One browser is special | Hidden; metered; with no SIMD | The others only take, and the cap has room to admit them. It must forward as much as before. |
| A browser and an app | They feed each other | The app's upload is limited to 5 Mbit/s, which bounds its share |

In `edge.test.js`, three fixed sleeps now wait for the log, the playlist and the video. Sleeps that are a fault's length or a promise's limit stay.

`rtp.test.js` and `reach.test.js` still need a giver's measured uplink to admit the taker. A wider cap would let the origin hide the gaps that they look for.

## A race that load showed

"An untested browser keeps to channels" failed once, since a link stayed on its channel under `--rtp all`. A newcomer waited only 50 ms for that policy before it called its parents, and a link made without RTP never gains it.
With a tracker's messages 80 ms apart, the same failure came in 4 runs of 4. Such a browser now waits up to 1 s, and the test spaces its messages so. It cannot play before that answer anyway, which has the origin's time. Other browsers are as they were.

## Starvation

Each test of real programs prints two figures, and its file fails with `STARVED` if either is over its limit.

| Figure | Limit | Five heavy files, at a load of 120 to 160 on 32 cores | On two cores, beside eight busy loops |
|---|---|---|---|
| How late a thread that only sleeps ever woke | 1 s | 10 to 65 ms | 52 ms |
| The share of the time that the rig's router waited for a processor | 80% | Up to 40% | 48% |

Most of that load was at a low priority. The test on two cores still passed, so the limit is well above its figure.

The first figure alone was our first try. It sees a machine that stops, but hardly one that is overloaded: on one core with 16 busy loops the thread was at most 88 ms late.
The test's own event loop would not do either, since tests block it to encode clips. The limits are wide, so that they fail no healthy run. We did not give each file cores of its own.
