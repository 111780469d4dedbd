# A whole match in one tab, and Firefox

**The problem.** Chromium lets a page have 500 peer connections, and a closed one counts until it has been garbage-collected. In the
simulator, with 30% of viewers failing each minute, a tab makes one every three seconds: 3,600 in three hours. No test had gone past a hundred.

**What we expected to need** was a way to force collection, such as allocating a large buffer now and then, or making connections in a
frame that can be thrown away. We built the test first, and needed neither.

`make match` puts one tab among native viewers that each stay for a second or two. It never asks the browser to collect, since that would hide the limit.

| Visitors at a time | Took | Connections made | Refused | Most uncollected | Chromium's memory, middle / end | Generations skipped |
|---|---|---|---|---|---|---|
| 12 | 8 minutes | 3,624 | 0 | 256 | 326 / 329 MB | 0 of 1,630 |
| 2 | 46 minutes | 3,600 | 0 | 89 | 283 / 284 MB | 0 of 9,630 |

At the quicker pace, closed connections were collected every 10 to 30 s. The danger grows with the *rate* of churn and not with the length of the match, and
23 times the real rate reached half the limit. To see that the test can fail, we kept a reference to each connection: the 501st was refused, 70 s in.

**Not shown.** The churn is sped up and the video is not, and the stream is 250 kbit/s. No tab has played for three hours by the clock.

## Firefox

`web/test/firefox.test.js` has Firefox feed Chromium and Chromium feed Firefox, behind kernel NATs, from an origin that cannot serve both.
Then the encoder dies twice, and comes back with other time stamps. Nothing had to be mended. With an encoder back at once, no picture stood
still for over 0.15 s. After ten seconds away, they moved again within 1.7 to 2.6 s.

Firefox runs with no driver: the page prints each frame's number on its console. Playwright drives only a Firefox of its own building.
