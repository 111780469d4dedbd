# 1112. No allowance for a late feed

[Journal 1024](1024-the-allowance-for-jitter.md) left a late feed's delay reading 0.3 s low, because without that allowance newcomers did not start.

**The two were separate faults.** A viewer started only at a keyframe younger than 65% of its limit, and a feed that lags by 4 s seldom has one. The allowance merely moved that edge by 0.3 s.
A viewer now notes how old the newest manifest was when it came. While such manifests keep coming, a keyframe may be 0.9 s older than that, if 0.9 s is left to fetch it.

**The allowance** now shrinks to nothing as a lag grows from 0.3 to 0.6 s, or once no frame has been prompt for 1 to 1.6 s. It tapers because a step would leave a gap in the dates, which viewers take for lost video.
We did not drop it altogether, since a healthy feed would then be dated by its muxer's luckiest frame.

In the protocol's rig, with a lag of 3 s, no reported delay is under the truth by 20 ms. Both tests that failed in journal 1024 pass. At a lag of 5 s, a newcomer on HTTP alone still had not started in the rig's time.

**What is left.** A frame that is up to 0.3 s late, among prompt ones, is dated by its arrival.
