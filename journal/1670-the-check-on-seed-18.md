# 1670. The check on seed 18

All 51 runs of `make promises` ran at `1de2ff3e`. Of 146 promises they kept 137 and broke 8, through two faults. The first of those also left P42 with no verdict in one match.
All six that [seed 17](1482-the-check-on-seed-17.md) broke were kept.

## Ten runs at once are too many

The ten heaviest runs come first, and their busy scenes fall in the same 20 s. The load reached 141 on 32 cores, and the rig's own feeder was 1 to 3.6 s late, so it gave no verdict on what they missed.
That was much: every one of them lost video in those seconds, and the rig read plays that were up to 9.9 s old. Bytes, order, durability and caps held.
We ran those ten again on the same seed, four at a time, and they kept everything. Both passes are in `audit/promises/verdicts`.

The same runs had a load of 11 on seed 14 and 26 on seed 15. We did not find out how much of the difference is the machine, the build or the program.

## A backup encoder repeated pictures

`three_matches` broke P1, P11, P198 and P207. It said that all 11 viewers of one match played something else once its main encoder fell silent, and then stood still for 76 s.
We first read that as a backup that never came on air, and then as a torn picture. Both were wrong. We silenced a main encoder at six moments, and read the log:

| Silent, after a keyframe | 0.1 s | 0.2 s | 0.28 s | 0.36 s | 1 s | 1.6 s |
|---|---|---|---|---|---|---|
| Pictures that were signed twice | 3 | 6 | 8 | 0 | 0 | 0 |

The backup could start from a keyframe up to 300 ms before the end of what had been sent. The rig looks only forwards, so it lost its place there.
**It is a wrong answer,** and the promise that it truly breaks is P10. No picture was altered, and no data was lost.

## HLS players waited for a segment that nobody had

`televisions` broke P10, P49, P247 and P281. After the takeover, players waited for up to 29 s, and then passed over 4 or 6 s with no discontinuity. As they caught up together, the edge sent 126% of its budget for ten seconds.

We traced it only by reading. The standby lists a segment before it has copied its video, so a death in that moment leaves one that is answered with 404 until it leaves the playlist, 24 s later. The rig's players try a segment again for as long as it is listed.
All 44 segments were the input's, and nothing was played twice, so it gave no wrong answer and lost no saved data.

## After the fixes

Eight of the 51 runs were repeated at `64eed8ce`, which has [both fixes](1662-two-faults-from-seed-18.md), on the same seed. Builds ran beside them, but none found the machine too busy. They kept 56 of 57 promises.

- **The backup repeats nothing** at any of the six moments, and `three_matches` kept everything.
- **The fix for HLS was not put to the test.** `televisions` kept those four promises, but no player passed over a segment, so none had died.
- **P246 broke.** Of ten requests with no right to video, one for a segment with an altered secret got a 502 from nginx, where the rig wants 403 or 404. No video was given. We did not trace it, and guess that a call to an origin failed at 5% loss.

`64eed8ce` also had [a change to leases](1610-an-origins-places-after-a-takeover.md) that the release lacks.
