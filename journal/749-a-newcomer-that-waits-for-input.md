# 749. A newcomer that waits for input

An origin that wakes from a freeze [cannot know that](590-an-origin-that-was-frozen.md) until it hears another clock, and meanwhile gives newcomers old video. We built the fix that [journal 741](741-a-backlog-kept-through-a-freeze.md) names, and have not finished it.

- A viewer starts no play until it has a manifest that is dated after its first reading of the origin's clock. The origin has then had input, and has noticed any leap.
- The origin corrects the answers of the last 8 s, and not only of the last second.

With that, `a_newcomer_plays_nothing_old_from_an_origin_that_has_heard_no_other_clock` passed, and none of 120 sequences with all clocks frozen played old video. Nor did the first 89 without it, so those prove little.

| Mean time to the first play, in ten joins | Before | With the wait |
|---|---|---|
| With peers | 0.43 s | 0.44 s |
| By HTTP alone | 0.16 s | 0.56 s |

**Why it is not in.** A viewer on a lease fetches from the last keyframe onwards, only a little faster than it plays. So it had such a manifest up to 3.5 s later, and the tests of a start over HTTP failed.

## A second trial

A viewer on a lease asked for the time again after 50 ms, and each answer gave the date of the origin's latest input. Manifests told of a leap too, in place of the corrections, which can be lost.
A join then took 0.03 s longer, and a takeover by HTTP up to 0.2 s. All the hostile tests passed, and none of 120 sequences with all clocks frozen played old video.

But `so_does_one_office_that_is_half_of_the_audience`, which [has no margin](841-an-office-filled-its-third-at-the-best-rendition.md), failed. Its seed 63 was served under 99% in 4 draws of 6, against 2 of 6 without the change.
We have not traced that, or finished the simulator's other tests. With a bursty feed, every newcomer and every takeover would also wait for the next burst.
