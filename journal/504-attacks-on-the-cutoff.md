# 504. Attacks on the cutoff

We looked for ways in which [the cutoff](500-the-newest-go-first.md) could queue the wrong viewers. All three of these were found by reading the code.

**A change of rendition made a viewer the newest.** Its age was that of its subscription, so one who had watched for an hour and then stepped down would go before the crowd that had caused the step.
A subscription now inherits the date of the one that it replaces, until the viewer loses its place. It tells trackers that age only once it has played, since they would otherwise count it as starving.
The test is `seniority_lasts_through_changes_of_rendition_but_not_through_the_queue`. It covers the bookkeeping, and we have no whole swarm that shows the fault.

**One prefix could abolish the wait.** The 3.5 s were counted while the sums were short with all doubted demand, which invented viewers can keep up for ever. The first instant of a real shortage then brought a cutoff.
[The rule that now decides](503-a-scene-that-buffers-absorb.md) counts only believed demand. The test is `crowds_of_invented_viewers_do_not_cut_short_the_wait_for_a_scene_to_pass`.

**Liars in many prefixes can have the newest shed, and still can.** Each says that it is old, uploads nothing and lags. With a quarter of all prefixes they make a full swarm seem short, and take the cutoff's patience to nothing.
Healthy viewers then leave if their parents are busy. The tracker gets [the same messages](568-what-no-tracker-can-tell.md#invented-viewers-in-many-prefixes) from real viewers who came first and do starve, and for those the newest must go.
Nor can it check an age, since a restarted origin has seen nobody arrive. Each lying prefix displaces about one stream of demand. [Journal 764](764-more-attacks-on-the-cutoff.md) narrows this.
