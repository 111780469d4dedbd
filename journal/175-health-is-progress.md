# An origin is healthy if it makes progress

**The problem.** [The standby](130-standby.md) asked only whether the other origin was alive and had input. An attack from outside found three ways past that.

| Fault | What viewers got |
|---|---|
| The origin's disk hangs. It still has input, and says that it is broadcasting | Nothing for 54 s of 55 |
| The encoder's path to the origin slows to a quarter of the bitrate | 26% of the video |
| Before the broadcast, children of both origins pretend to be getting a stream | Neither origin began in 45 s |

A fourth was a matter of policy: an origin whose pipe broke told viewers that the broadcast had ended, beside a standby with a good feed.

## The rule

Each heartbeat carries the number of video frames that its sender has signed **and made durable**. The passive origin counts the frames of its own feed.
It takes over if, since any moment in the last 30 s, the other has published fewer than it had itself received by 2 s ago.
The rule does not ask why, so it covers the disk, the encoder's path, the transcoder and a feed that has stopped. The separate timeout for input is gone.

It compares increases, so the two counts need no common start, and a feed that is only delayed is never behind. An origin that publishes a share *r* of the feed
is replaced after 2 / (1 − *r*) seconds: 2 s for nothing, 2.7 s for a quarter, 4 s for half, 20 s for nine tenths.
The 2 s has since become 1.75 s: with four frames in five lost, viewers had the standby's picture after 5.0 s, which left no slack. The tables below are for 2 s.

| Unit of progress (argued, not built) | Why not |
|---|---|
| Bytes | When a slide gives way to action the bitrate rises tenfold, and the origin whose feed is a second earlier finds the other nine seconds behind. Two encoders at different bitrates could not be compared at all |
| The stream's timestamps | An encoder that is short of bandwidth drops frames and keeps its timestamps current, so a slide show would pass as whole |
| Keyframes | Too coarse: they may be 10 s apart |

Frames have a weakness of their own. If the two feeds differ in frame rate or in the number of renditions, the one with more takes over. That happens once, and it stays.

**Where the new epoch starts.** At the first keyframe since the other's count last rose. After a stall that keyframe is already in hand, so the picture moves at once.
After a trickle it is the next one to come, because the other origin may be losing frames but up to date, and viewers would skip an older keyframe that they had played.

## Bursty feeds

A feed that comes in bursts looks stalled between them, so two such feeds could take the broadcast from each other for ever. The remedy is that an origin may judge the other only
as finely as its own feed allows: it adds twice its own longest recent pause to the 2 s. Twice, because one feed may be starting a pause as the other ends one.
This also damps by itself. An origin that lost its place through a pause of 3 s remembers that pause, and wants to see a lag of 8 s before it takes the place back.
Likewise an origin whose disk is still stalled does not count its feed, and so never finds the other behind.

On virtual time, each feed was delayed by 0 to 3 s and stalled at random, with 0 to 8 s of flow between stalls. There were 200 seeds of 90 s for each row.

| Longest stall | No swap | One | More |
|---|---|---|---|
| 0.5, 1.5 and 2 s | 200 | 0 | 0 |
| 3 s | 185 | 15 | 0 |
| 4 s | 179 | 21 | 0 |
| 6 s | 176 | 24 | 0 |
| 7.5 s | 179 | 21 | 0 |

Stalls of over 2 s that are more than 30 s apart are not bursts by this rule, and each may cause a swap. Remembering for longer would slow the takeover after a real failure.

## Only signed evidence

An origin that could not hear its partner stayed passive while most of its children reported progress, and a report costs nothing to make up.
Now it asks them for the partner's newest manifest four times a second, and one honest child is enough. That needed no new message:
a viewer that is shown a manifest of an old epoch already answers with its newest. A liar could hoard genuine manifests and release them slowly,
so each is dated by how much later than the last it was *signed*, and not by its arrival. Only manifests of an epoch above our own count, which rules out yesterday's broadcast.

## The end of the input

An active origin whose input runs out signs the end only if the other has no feed. Otherwise it publishes nothing more, and is replaced by the rule above.
We did not add a message for "take over now", although it would save 1.5 s. When one encoder ends both feeds, they end a moment apart, and the standby would take over only to play the last
moment again. As it is, whichever origin is active when the second feed stops signs the end.

## Measured, with real processes

| Fault | Before | After |
|---|---|---|
| The disk hangs, or takes 9 s for each sync | Nothing for 54 s of 55 | Nothing for 2.5 s |
| The encoder's path carries a quarter | 26% of the video in 40 s | 97% |
| The origin's pipe breaks | The broadcast ended | Nothing for 2.0 s |
| Liars at both origins | No start in 45 s | A start 0.5 s after the encoder's |

Each is now a [drill](../audit/drills/standby.py) of `make audit`, and each drill fails on `2105f67`. With keyframes 2 s apart, the starved origin was replaced after 3.7 s.

A soak of 300 seeds from 2,000,000 broke no promise. Two seeds missed their expectation for `served`, where one had before. The new one, 2,000,183, judges eight latecomers.
Over 16 other seeds of its scenario they were served 0.95 of the time, and 0.94 before, with two runs under the bound each time. So we took it for chance.

**What it costs.** A feed that stops outright is now replaced after 2.2 s, where it was 1.6 s. In return a hiccup of under 2 s no longer changes origin.

**Not covered.** When the origins cannot hear each other, the passive one sees that the other signs, but not how much.

**A standby that catches up is owed nothing.** In the audit an origin was starved of processor, gave way, and 30 s later took the broadcast back from a healthy standby. It had compared frames from the moment
when it was itself furthest behind. Now it expects no more of the other than its own feed's mean frame rate allows.
