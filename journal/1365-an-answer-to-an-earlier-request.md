# 1365. An answer to an earlier request

**How it showed.** On 7 seeds of 20, one of twelve viewers with no path was not told so within ten seconds. We had listed that as a trial on the origin's last spare stream, which ends after 13 s. Run for longer, a browser with no UDP had still not been told after 18 s.

**Wrong guesses.** A viewer says that the origin feeds it as soon as it calls, so we stopped believing that of one with no UDP. And we admitted nobody on a stream that had been spare for under 2 s. Neither changed one seed, and both were taken out.

**The cause.** When its first calls fail, a browser asks for more parents, and a moment later finds that its NAT is worse than it said, and asks again. The answer to the first request then passed for an admission on the second's terms. So the viewer took the true verdict, which followed, for a stale one.

**The fix.** An admission now counts only for the best NAT in any request that it may be the answer to.
