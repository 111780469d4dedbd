# 1112. No allowance for a late feed

[Journal 1024](1024-the-allowance-for-jitter.md) left a late feed's delay reading 0.3 s low, because without that allowance newcomers did not start.

**The allowance only moved two edges by 0.3 s.** A viewer starts at a keyframe younger than 65% of its limit. And one whose video is older than half of it says that it is falling behind,
so at a lag of 4 s the origin gave its cap to a swarm that lacked nothing, and had no lease for a newcomer. Our first fix went by the age of manifests, and mended only the first.

Keyframes now say how late the input is, and both shares are of what that leaves.

**The allowance** now shrinks to nothing as a lag grows from 0.3 to 0.6 s, or once no frame has been prompt for 1 to 1.6 s. It tapers because a step would leave a gap in the dates, which viewers take for lost video.
We did not drop it altogether, since a healthy feed would then be dated by its muxer's luckiest frame.

In the protocol's rig, with a lag of 3 s, no reported delay is under the truth by 20 ms. Both tests that failed in journal 1024 pass.

**What is left.** A frame that is up to 0.3 s late, among prompt ones, is dated by its arrival.
