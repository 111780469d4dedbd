# 502. The soak did not judge promise 4

**How it showed.** Newcomers harmed earlier viewers on real programs, while thousands of soak seeds passed.

**The cause.** The seeds that expect a promise have only open apps, a declared rate and ample upload, so nobody is ever queued. And nothing compared a run with a control.

**The fix.** Seeds from 10,000,000 on draw a crowd that uploads little and fills the swarm, with browsers, NAT, relays, an edge, a tracker, a standby and undeclared rates. Each is run again without the crowd,
and the earlier viewers' `on_time`, quality and places are compared. Older seeds mean what they did. No ladder is drawn yet.

Of the first 24, one failed: on seed 10000014 six earlier viewers were queued with the crowd, and their group played 98.4%. [Journal 500](500-the-newest-go-first.md) says why that can happen.

**The cost.** Such a seed takes two runs.

**Tests.** `every_scenario_and_its_control_are_valid_and_differ_by_one_group`, and `make soak FIRST=10000000`.
