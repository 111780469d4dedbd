# 1103. What the merged servers broke

Trackers, the new time, smoothing and the adaptive buffer were built side by side. The first whole run of the tests on all of them had five failures, and a new run of the promises found one more.

| What failed | Cause | Outcome |
|---|---|---|
| A viewer with no peers never played after a takeover, if it had a separate tracker | Its lease was the standby's while it still took the origin for active. It dropped every fetch as being from before a takeover. | A tracker's grant now says which origin is active |
| The dashboard showed 97 queued viewers of 109 | Each round of a tracker's sample replaced the last, so a lost packet took its viewers off the dashboard | What a prefix said stands for three rounds |
| A viewer that was stopped nine tenths of the time forwarded 716 kbit/s, against a limit of 500 | Its busy share reads 0.93 as a rule, but 0.74 when two stalls go uncounted, and overload begins at 0.75. Each such second raised the limit, and cost three seconds of cutting. | One nearly overloaded second after an overload changes nothing |
| A crowding trial stalled too long | [1117](1117-thirty-seeds-for-a-trial.md) | Judged on 30 seeds |
| `a_tab_whose_line_is_filled…` missed on 4 seeds of 12 | It sat on its limit | Replaced: see below |
| `so_does_one_office…`, a known issue, passed | A changed draw. It failed on one of four other draws, and on two before. | Unmarked, and still listed |

## The thin tabs

Over 72 seeds, `served` was under 0.8 on 9 before these changes and on 12 after, with means of 0.848 and 0.845. The test allowed 2 in 12, so chance decided it.
We first blamed the shorter buffer. Keeping the reserve from the first second changed no seed's figure.

The test now wants a mean of 0.83 over 36 seeds of the same scenario. Seeds spread by about 0.037, so by calculation a swarm with a true mean of 0.83 passes either test about half the time. One with 0.82 passed the old test one time in four, and passes the new one in twenty.
With the rule that it guards turned off, by `--set edge.full_line_delay=100`, the mean of twelve seeds is 0.751.
A second reader found it not quite as strict, since a mean allows a worse tail. No seed may now be under 0.72. Seed 1 no longer has to reach 0.8, and gives 0.799.

## An office stood still at a takeover

In `standby.test.js`, a browser with no UDP may stand still for 8 s when the origin's link goes dead. At 91f00649 it did so for 0.3 s. It now took about 4 s on a busy machine and 10 s on an idle one.

We guessed that the standby did not honour its place. A log of the standby's decisions showed otherwise. The page renamed the lease only in requests to its own tracker. So the standby granted the place under one name, became the tracker, and refused the same place under the other. The lease now has the page's name at every server.
