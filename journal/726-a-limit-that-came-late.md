# 726. A limit on requests that came late, or did not follow the budget

Both faults were left by [entry 723](723-more-viewers-than-requests.md), and were found by reading it.

**The limit came after the crowd.** The origin learns nginx's limit from its first fetch. A crowd that was waiting for the start can be let in before that, and counted by its bytes.
At 1 Mbit/s that was up to twice as many as nginx could feed, and they kept their places for good. The same happened when nginx was reloaded with a lower limit.

Now the newest places are revoked, as when the budget is lowered. Until the others have been renewed at the new price, the room for that is kept from newcomers.
This is not done just after a takeover, since the last run's places were given at the right price.

**The budget was raised, and nginx was not reloaded.** Above 2 Mbit/s the origin took no account of the requests that a faster stream makes, since its bytes cost more. That holds only while the limit matches the budget. It now counts them.

**The cost.** A few viewers may be let in and then queued within their first second. Behind our nginx, a raised budget lets few more in until nginx has been reloaded.

**What is left.** If a slow stream's rate doubles, so do its requests, and nobody is revoked for that. A lease that was priced by requests still covers the bytes, so it is not seen to be outgrown.
Judging that by requests too should fix it, and is still to be tried. `when_a_slow_stream_outgrows_the_edges_limit_on_requests_the_newest_go` is marked as a known issue.

**Tests.** `an_edge_that_tells_of_its_limit_after_a_crowd_has_come_keeps_the_first_whom_it_can_feed` and `a_budget_that_is_raised_without_the_edges_limit_lets_in_no_more_than_that_can_feed`, in `edge/tests/places.rs`.

## Why nginx's limit is not simply higher for small renditions

The limit is all that holds a cheat to the budget, and nginx charges each request the same, before it knows the size of the answer. Even a slow stream has objects of the largest size, at keyframes and in busy scenes, and a cheat can ask for only those.
So a limit that is twice as high lets it draw twice the budget. Objects of more generations would halve the requests, but would add to the delay and change the protocol.
Entry 723 therefore took nothing from what nginx could feed. It queues those who used to be let in and then skip.
