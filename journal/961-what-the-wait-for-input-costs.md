# 961. What the wait for input costs

We attacked [entry 749](749-a-newcomer-that-waits-for-input.md)'s fix, and measured the costs that it had only foreseen. Nothing was played late or twice, and every viewer that started before the fix starts with it, provided that more input comes.
That was with peers, by HTTP alone, on a paid stream and at a takeover, with slides, bursts, and keyframes 10 s apart. A further 180 drawn sequences of each kind of freeze all passed.

These are in simulated time, with five cases each.

| Seconds until play | Before | With the fix |
|---|---|---|
| A newcomer with peers, and input in bursts 2 s apart | 0.4 to 0.7 | 0.5 to 1.9 |
| A newcomer on HTTP, and input that is held up for 2 s | 0.2 | 2.1 |
| A takeover, with peers, and input in bursts 2 s apart | 1.4 to 2.1 | 2.2 to 3.3 |
| A takeover, with peers, and input that is held up for 3 s | 3.7 to 4.2 | 6.4 to 6.9 |
| The same on HTTP | 4.3 to 4.7 | 7.8 to 8.1 |
| A takeover, with peers, and a slide every 12 s | 2 to 13 | 14 to 25 |

With real programs and keyframes 2 s apart, viewers who joined just after an encoder had connected again started 1.4 to 3.6 s later than before, by RTMP, by SRT and under a ladder. That was one run each, on a busy machine.

**What is left.** At a takeover, viewers wait until the standby has put out something that came after it told them the time. If ffmpeg holds the input up for 3 s, as it would with under two pictures a second, a viewer on HTTP then skips 3 s, where it lost under 0.5 s. With 2 s it loses no more than before.
If slides are further apart than the delay bound, the standby's first is too old by the time that the next confirms it, and is never shown.

We kept the fix, since old video is worse than a skip. The origin could end the first wait sooner by giving the date of what last went into ffmpeg, and not of what last came out. We have not tried that.

**The test** of the skip is `a_viewer_with_no_peers_loses_no_more_at_a_takeover_if_the_feeds_are_held_up_in_the_origins`, in `hostile`. It is marked as expected to fail.

## An office waits longer

The test `so_does_one_office_that_is_half_of_the_audience` went red with the fix, and was marked. It had often missed on other draws, and the first few showed no difference. With 64 draws of the seed that decides it, 63, the fix has a small but real cost:

| | Draws under 99% | Mean `served` | The last viewer's wait, median |
|---|---|---|---|
| The commit before the fix | 33 | 0.9896 | 21 s |
| With the fix | 48 | 0.9863 | 25 s |

Each mean has a standard error of under 0.001. In the misses that we looked at, all the loss came before a viewer's first picture. We have not traced why the fix lengthens [that wait](841-an-office-filled-its-third-at-the-best-rendition.md).
