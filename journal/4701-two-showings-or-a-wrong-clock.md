# 4701. Two showings, or a wrong clock

**Problem.** One folder ends in an advertisement, and the other begins in its next showing. If it keeps its own timestamps, or each connection begins them again, the folders have the very bytes that one showing and a wrong clock would leave. A join took it for that, and lost 78 pictures of 478.

| Option | Judgement |
|---|---|
| Distrust pictures that lie between two jumps of the timestamps | Not built. A restamped advertisement has no jump, and the match between two advertisements has two. |
| Distrust any overlap that is shorter than the clocks' difference | Not built. Ten minutes of a match under a clock that is an hour out would be kept twice. |
| Ask what the origins did | **Chosen.** |

Two things show one showing, and neither needs the clocks to be right. If the dates overlap, there was no time for two. And if an origin stood by through those pictures, the other was on air with them then. The saved input already says when its origin was on air.
With neither, both copies are kept, and `export` says that they may overlap.

**Wrong guess.** At first any group for which an origin stood by counted. But a standby holds back input that it cannot tell to be new, here for 4 s, though the other origin is dead. It must now have stood by for 10 s.

**Cost.** One showing is kept twice if the clocks differ by more than the overlap, and the standby took over within 10 s of its start, or the origins never met.

**Tests.** `join_merges_an_advert_with_its_own_timestamps.py`, and `an_advert_that_each_origin_broadcast_at_another_time_is_kept_twice_whatever_its_timestamps`.
