# 158. False shortfalls

**The problem.** In a small audience the origin sets aside what a child says that no other parent can carry, and it cannot check that.
A squatter was given one more lie: that it lacks 31 lanes. Four of them, in four prefixes, then held the whole of a 12 Mbit/s origin.
The stream that it keeps for the mesh did not help, since they also said that they would pass theirs on.

In the lab, with 20 apps or 14 tabs, 5% loss and churn, as `on_time` / `served`, the mean of three to five seeds:

| The origin | Apps, liars at 25 s | Apps, liars first | Tabs, liars at 25 s | Tabs, liars first |
|---|---|---|---|---|
| As it was, with squatters who claim nothing | 1.000 / 1.000 | 0.999 / 0.994 | 1.000 / 0.988 | 1.000 / 0.982 |
| As it was | 0.784 / 0.751 | nobody played | 0.916 / 0.871 | nobody played |
| Believes only small claimants to pass the stream on | 1.000 / 1.000 | nobody played | 1.000 / 0.981 | 0.986 / 0.571 |
| Also keeps one stream for newcomers who forward | 1.000 / 1.000 | nobody played | 1.000 / 0.983 | 0.981 / 0.878 |
| **Bounds large claims once it has many forwarders** | 1.000 / 1.000 | 1.000 / 0.973 | 1.000 / 0.990 | 1.000 / 0.968 |

One stream is too little to keep. The liars' other connections lease from it too, and as they say that they are watching, real newcomers give way to them.
What the origin does know is how many prefixes offer to forward. When those are more than it could feed itself, seeding them must come first,
so claims of half a stream or more then get a third of its leases between them, and a forwarder whose claim is refused for that gets an ordinary share.
Claims of 16 and 38 lanes, and liars who say that they are weak, leave `on_time` at 0.995 or more on average, and 0.975 in the worst run.

With real processes, in the audit's `false_shortfalls`, viewers played 85.0% before and 100% after.

**What it costs the honest.** Bounding large claims always took `served` from 0.27 to 0.22 among twelve tabs on an 8 Mbit/s origin, so the bound waits for a crowd.
In five small swarms of tabs, over ten seeds each, `served` then moved by 0.02 at most, and `on_time` did not fall. A sixth swarm's stream swings, and it was already
under 0.99 in 3 seeds of 30, at 0.79 to 0.98. With a nearly identical bound it was the same three, but one fell from 0.97 to 0.75.

**Not defended.** Liars can still take all of an origin that has few honest children, or one that can lease only two or three streams.
