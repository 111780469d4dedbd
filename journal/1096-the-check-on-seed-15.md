# 1096. The check on seed 15

It kept 102 of 106 promises. P12 is [journal 1024](1024-the-allowance-for-jitter.md), and P3 and P55 are one slowed viewer at 98.8%, as on seeds 12 and 13. P42 was new, so we ran `takeovers` on both builds, side by side.

| Still after the origin is killed, s | 0.4.0: median | Worst | Now: median | Worst |
|---|---|---|---|---|
| Seed 15, in the whole check | | | 2.0 | **4.7** |
| Seed 15, four more runs | 2.0 in all | 2.5, 2.7, 2.3, 2.6 | 1.9 to 2.0 | **3.6**, 2.3, 2.3, 2.4 |
| Seed 16 | 0.4 | 0.9 | 0.5 | 0.9 |
| Seed 17 | 1.8 | 2.0 | 1.7 | 2.1 |

We had feared that the median had risen. It has not: it follows the seed, which sets the moment of the kill. The two misses were of different viewers, one behind a symmetric NAT and one with an open port.
Two of five against none of four neither shows a regression nor rules one out.

A second reader also found that `ladder_mixes_motion_and_slides.py` no longer judges its viewer, so the fault at a change of quality in [journal 1037](1037-grey-slides.md) has no test. Its rig's limit on a picture's error was raised from 6 to 12, since 0.4.0 scores 9 and damage over 30.
