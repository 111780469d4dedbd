# 861. A viewer let its only parent go

**How it showed.** In `web/test/rtp.test.js`, RTP is blocked both ways between a browser and its only parent. The picture should go on by the data channel. In 2 runs of 7 it froze for 2.3 and 2.7 s.

**The cause.** A link needs about a second to [fall back](186-falling-back.md), and we had counted on a silent parent being kept for 2.2 s.
But a parent can also be let go as poor or idle, and that could happen within the second. It was then avoided for 5 s, though there was nobody else.

**The fix.** A viewer with three parents or fewer keeps any that has sent it verified video, however badly it is doing. The search for more goes on meanwhile.
A parent that stays silent, defaults or pollutes is dropped as before.

We blocked RTP eight times in each run, on a busy machine. The parent was lost in 3 of 64 blockings before, with eight runs at once, and in 0 of 80 after, with five at once.

**The wrong guess.** We first excused only pulls that had timed out. The parent was then lost in 1 of 64.

**The cost.** None was measured. Such a viewer may keep a connection that it has no use for.

**Test.** `one_of_very_few_parents_is_kept_through_a_bad_second_if_it_has_been_of_use`.
