# 6302. Only manifests cross

**The problem.** In the audit's `ailing`, apps [played 92%](5900-the-checks-of-0-7-0.md) where release 0.6 kept 99%. Nobody had traced that.

A run on seed 23 showed the leader at 12.9 of its 14 Mbit/s in every busy scene, with five children, while the standby sent under 2. The stream is then 3 Mbit/s. The edge takes one copy of it, and the standby's log took 1.2 more. When the relay's uplink was slowed, the swarm fell 7.3 s behind and skipped.

**Wrong guess.** The loss had been put down to the origin's slow uplink, which ends 10 s before the relay's begins.

| Option | Verdict |
|---|---|
| Let the copy wait for viewers | [Tried before](4550-the-link-between-two-origins.md). A crowded origin then has no copy at all. |
| Have the standby seed, to pay for its copy | [Tried before](4500-terms.md#whether-a-standby-seeds). Its children lag whenever its copy does. |
| **Send no bytes that the standby has already** | Chosen. |

## The design

Two origins [cut one feed alike](4650-cuts-by-content.md), so the standby nearly always holds the very bytes of a generation before its manifest comes.

- It looks for each generation that comes live among its own cuts, by length and hash. After 16 in a row, it says so for that rendition, and the leader sends only manifests.
- If its feed has not brought one within 0.3 s, it asks for it. The leader sends that and all later ones whole, until it is told again.
- What goes to the log has passed the signature and the hash, as before. Whatever is missed is left to backfill.

So nothing is assumed about the feeds. Unlike encoders, a rendition that each origin encodes for itself, and a feed that is over 0.3 s later are copied whole, at the old cost. A standby that cannot follow, as one of another version, is spared the bytes too.

## Results

The live copy takes under 0.06 of the stream, where it took 1.2.

These are from `ailing` on seed 23, one run each, beside other work.

| | [Before](5900-the-checks-of-0-7-0.md) | Now |
|---|---|---|
| Apps at home played | 92 and 93% | 99.19% |
| Offices | 88 and 90% | 100% |
| Browsers | 70 to 87% | 99.3 and 99.5% |
| Checks kept, of 29 | 15 and 18 | 25 |

The earlier runs were on a busier machine, and before [5750](5750-takeovers-for-nothing.md). The audit's standby speaks another version, and so cannot follow. In the new run it was given a `--max-delay` of 7 s to the same effect.

Two more runs had a standby that follows, and differed only in this change and [the pings](6301-a-standby-tests-its-hearing.md). In the 15 s after the relay's loss began to tell, apps skipped 734 generations before and none after. Their median delay was then 7.3 and 3.2 s. The audit cannot judge such a pair, since it finds the leader by whose log was written last.

**What is left.** The app behind a symmetric NAT played 92%, and skipped 115 generations in the first 65 s. With 0.6, and apps in place of browsers, it skipped 34. A browser with no UDP waited 51 s for a picture, as it had before, and a newcomer 23 s.

In simulation, with the same audience and no fault of a server, the 99th percentile of the delay is 6.2 s where it was 6.5, and 4.9 with no standby. With 100 apps on four continents and an origin that is lost, `offload` rose from 0.923 to 0.933, and the time in stills of over 150 ms fell by 7 to 14% on three seeds. Those include [the pings](6301-a-standby-tests-its-hearing.md).

## What it costs

- The room that the copy left is offered to viewers. If the standby's feed fails, the copy takes it back, as it does when a standby first starts.
- If the standby's feed fails in the 0.3 s before the origin does, its log lacks those last generations until the origin returns.
- The saved input still crosses whole, out of what is idle.
