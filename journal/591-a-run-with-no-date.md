# 591. A viewer that could not date its run

**How it showed.** In one drawn sequence of 471 in which wall clocks were put right after a freeze, a viewer with no peers stayed dark for good.

**The cause.** It forgot the origin's time, [as it should](323-what-a-frozen-viewer-holds.md), just after the origin had restarted. The origin tells only the time of its present run, so the viewer could not date the one that it was following.
A generation with no date is never overdue, so it never asked for a lease again.

**The fix.** A viewer that has had a lease, is fed by no parent and cannot date the next generation asks for a lease again, as a newcomer does.

**The test** is `a_viewer_with_no_peers_that_forgets_the_time_after_a_restart_plays_again`, in `crates/proto/tests/hostile/no_peers.rs`.
