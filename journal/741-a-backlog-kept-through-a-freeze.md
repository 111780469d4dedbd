# 741. A backlog that was kept through a freeze

**How it showed.** The origin's machine was frozen for 20 s with all its clocks, and its encoder then sent all that it had made meanwhile. No timestamp [leapt](590-an-origin-that-was-frozen.md), so all of it was dated as new.

**The fix.** Such a backlog races ahead of the origin's clock, and further than that feed has ever been. One that follows a stall of the network only regains its old lead.
So once a feed has gained 0.5 s on its best lead, beyond a third of real time, its input is dated from before the race and viewers are told as after a leap.
At first the rest was dropped once it had gained 2 s, which [lost honest video](747-a-burst-was-cut-from-the-recording.md). The figures below were taken then.

| The backlog comes at | Video played late, by the worst of seven viewers |
|---|---|
| 3 to 100 times real time | None |
| 2 times | 0.3 s |
| 1.5 times | 5.4 s |
| 1.2 times | 75 s, since it is not noticed |

Viewers who joined at the very moment of waking played up to 0.3 s of it at 5 times, and 1.9 s at 2 times.

**The cost.** Viewers skip the end of a long race, though it is recorded. A writer's first 5 s are exempt. The old date lasts for up to 1.5 s after a race.

**What is left** is a slow backlog. Until it has gained more than an encoder's buffer could, it looks like a healthy feed, and at 1.2 times that takes 10 s.

## A lower limit

We later tried an eighth of real time in place of a third. The honest feeds below had been late for 100 s, and then caught up. Nothing was frozen.

| | A third | An eighth |
|---|---|---|
| Played late of a backlog at 1.2 times | 75 s | 7.5 s |
| At 1.5 times | 3.7 s | 1.2 s |
| At 2 times | 0.3 s | None |
| Skipped of an honest feed that makes up 2 s at 1.2 times | None | 7.8 s |
| Of one that makes up 5 s at 1.2 times | None | 26 s |
| Of one that makes up 3 s at 1.3 times | None | 8.1 s |

We kept the third. Old video is still played with an eighth, and an encoder on a thin line catches up far more often than a machine is frozen.
No limit can serve both, since the origin gets the same bytes at the same times in either case.

## Three more faults in the fix of journal 590

| Fault | Cause | Now |
|---|---|---|
| An encoder with a variable frame rate seemed to leap after each still picture, so newcomers waited for a keyframe | It holds a few frames back, and those come late. The next was compared with them | A leap must beat the best lead of the last thousand readings |
| After a second freeze within 8 s, a newcomer played video from between the two | The origin answered again only those whom it had told of no standstill | It answers all again |
| A copy of an answer that told of a standstill passed for its correction, and the real one was then ignored | The viewer did not compare the two | A correction must tell of a later standstill |

## The sequences with all clocks frozen

Old video was played in 3 of 120, before these changes and after. In all three the origin woke to no frame for 0.8 s or more, and had no reading of its partner's clock to compare.
A newcomer could wait until it sees a generation that is dated after the origin's answer. [Journal 749](749-a-newcomer-that-waits-for-input.md) does that, and has done away with the corrections in the table above.

**The tests** are the last three in `crates/proto/tests/hostile/viewer_faults.rs`, and those in `crates/proto/src/origin/stream/other_clock.rs`.
