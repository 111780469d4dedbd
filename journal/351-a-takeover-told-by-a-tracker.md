# A takeover that an answer about peers told of

**How it showed.** The simulated test of viewers who have only the edge missed on about one seed in 40, in 0.3 too. We traced the six misses among 200 seeds, and found three causes.

| Seeds | What happened |
|---|---|
| 4 | A browser stood still for about 3 s longer than the others, and was told for a while that there was no room. |
| 1 | Every viewer of the edge lost one object, which was still on its way to the edge when the origin died. |
| 1 | A browser was a little slower than the test allows. We found no fault of ours. |

**The cause of the first.** A viewer that can reach no peers goes on asking both origins for some. If the standby's answer came before its grant of a lease, the viewer changed origins, but its edge client was not told.
That dropped the grant as one that nobody had asked for, and went on to ask the "passive" origin, which was now the dead one. When its fetches had timed out, it took the edge for broken.

**The fix.** A viewer whose fetches have stopped, and whose lease is from the origin that it no longer takes for active, asks for a new one at once. We know of no cost.

**What is left** is the second cause. The edge had to open another connection for that object, and had not got it 1.6 s later. Nobody that those viewers can reach has a copy, and the standby cuts its generations differently.
nginx could repeat a slow fill (`proxy_cache_lock_age`), but then an origin that is short of upload would be asked for two or three copies, so we did not try it.

That seed, 3, was one of those that must not miss. It passes now only because [longer heartbeats](352-a-heartbeats-other-fields.md) have changed the random draws.
With `NUDGE` from 0 to 4, the test missed on 5 seeds of 240 before, and on 3 after. That is too few to tell apart.

**The test** is `a_viewer_on_a_lease_that_learns_of_a_takeover_from_an_answer_about_peers_asks_for_another`, in `crates/proto/tests/hostile/no_peers.rs`. Without the fix its viewer waits 2.5 s, and with it under 0.8 s.
