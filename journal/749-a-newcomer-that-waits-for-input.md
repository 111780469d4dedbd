# 749. A newcomer that waits for input

An origin that wakes from a freeze [cannot know that](590-an-origin-that-was-frozen.md) until it hears another clock, and meanwhile gives newcomers old video. We built the fix that [journal 741](741-a-backlog-kept-through-a-freeze.md) names, and have not finished it.

- A viewer starts no play until it has a manifest that is dated after its first reading of the origin's clock. The origin has then had input, and has noticed any leap.
- The origin corrects the answers of the last 8 s, and not only of the last second.

With that, `a_newcomer_plays_nothing_old_from_an_origin_that_has_heard_no_other_clock` passed, and none of 120 sequences with all clocks frozen played old video. Nor did the first 89 without it, so those prove little.

| Mean time to the first play, in ten joins | Before | With the wait |
|---|---|---|
| With peers | 0.43 s | 0.44 s |
| By HTTP alone | 0.16 s | 0.56 s |

**Why it is not in.** One of the other 219 hostile tests failed, which was `a_viewer_with_no_peers_finds_the_standby_soon_however_long_there_was_no_stream`. We have not traced that, or run the simulator's tests or the browsers'.
A correction that is lost would also leave its viewer as it is now.
