# 416. A hiccup's backlog was cleared too slowly

**How it showed.** After the network had held every packet for 2 s, a full simulated swarm of 80 apps played under 99% in about one run in five.

**The cause.** Everyone lacks 2 s of video, and has about 5 s in which to fetch it. Late repairs may take only 30% of an uplink from pushes, so new video with seconds in hand went ahead of old video with none.
And the origin's children, who are the strongest viewers and the first to hold that video, let no late repair overtake their pushes at all.

Both rules are right in a shortage, where a backlog never ends. A larger share at all times took one drawn swarm's `served` from 0.907 to 0.832.

**The fix.** Manifests get through a shortage, so a gap in them tells an outage from one. For 6 s after a gap of more than 1.3 s, late repairs may take 60%, at the origin's children too.

| `hiccup_in_a_full_swarm.toml` | Under 99% | `on_time` | `served` |
|---|---|---|---|
| Seeds 1 to 24, before | 3 | 0.9944 | 0.893 |
| The larger share, but not at the origin's children | 0 | 0.9966 | 0.900 |
| After | 0 | 0.9985 | 0.907 |
| Seeds 25 to 48 with `NUDGE=1`, before | 6 | 0.9943 | 0.906 |
| After | 2 | 0.9969 | 0.915 |

**Wrong guesses.** Keeping silent connections for a second longer, replacing no parent while the stream is stale, larger late repairs and a larger quota of pulls each left 4 or 5 misses in 24.

**The cost.** Pushes can be slower for those 6 s. A source that sends nothing for over 1.3 s at a time keeps its viewers in this state.

**What is left.** Two runs of 48 still missed, and the worse played 97.7%.

**Tests.** `after_a_gap_in_the_stream_late_children_get_more_but_only_for_a_while` and `after_a_gap_a_child_of_the_origin_serves_late_pulls_first_too`.
