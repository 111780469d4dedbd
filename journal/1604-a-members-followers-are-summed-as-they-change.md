# 1604. A member's followers are summed as they change

In `panel_followers_freeze_the_origin.py`, one browser with 2,000 followers announces 6,000 times a second for 5 s. That cost the origin's thread 6.5 s and 8.0 s of processor in two runs, against 1.7 s with no followers. 0.4.0 had passed.

Entering the followers in the table was still rationed. But every reply now has [a headcount](1367-headcounts.md), and working that out visited each follower.

A cached sum would not do, since a follower's own announcement would clear it and the caller can alternate the two. So each member keeps running totals. A unit test holds them to a fresh count after 5,000 random changes.

With that, the same flood cost 2.4 s.
