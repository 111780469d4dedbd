# 1115. A whole queue lost to the cap

**How it showed.** With [the standby's time known at once](1110-tying-the-standbys-clock.md), most simulated browsers still skipped its first 2 s. Its fifth generation reached them first, and the four before came slowly, by pulls.

**Wrong guesses.** We blamed the rule against repeated keyframes, then children that booked too late, then the timeout of pushes. But 179 lanes were booked and waiting, and a longer hold only made it worse.

**The cause.** The standby released four generations together, and sent each manifest to 53 children. That used up the burst that its cap allows. The cap then dropped a pushed packet, which so cost the pacer nothing,
and the pacer let the next one go. The whole queue was dropped within one call.

**The fix.** A sender whose packet is dropped by the cap waits 15 ms. It loses one packet in place of hundreds.

With 375 simulated browsers over 40 s, on one seed, the time unserved in mid-stream fell from 0.96% to 0.66%. That includes the video which the lost origin never sent.
