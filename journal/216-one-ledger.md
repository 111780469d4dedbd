# One ledger

**The problem.** Six places divided the origin's cap, each with a reserve of its own, and none saw the others. Offices waited beside a cap that covered them twice (the `origin`
family held 17 runs of 40), or beside an edge that was half idle (`budget`, 0 of 40). With a generous cap the origin fed everyone itself (`idle`, 0 of 40).

All figures here are simulated.

## The design

`fair_share::divide` serves demands by strict priority, and within a priority by weighted max-min fairness. Nothing is reserved. `origin/ledger.rs` states what the cap is for:

1. What has been promised: running leases, and the edge's cache fills.
2. What those watching cannot do without, and enough for joins to begin.
3. Growth: the joins themselves, and the seeding of a larger swarm.
4. New leases, each of which serves only one viewer.
5. Comfort: seeding that makes a swarm quicker, or that rests on claims that may be false.

A swarm asks for what it needs, not for what there is: three and a half copies, one more for every 200 viewers, and whatever would load viewers' uplinks beyond 80%. That is why an idle cap
stays idle. The rules for small swarms became one: a child tells the origin how many lanes its peers cannot carry, and is *topped up* by that.

## Who is topped up first

Anyone can claim a shortfall, and a small origin cannot meet every honest claim either. Two designs were built. The first is in `f36c1329`.

| `few.toml` on data channels | Runs that keep promise 3 |
|---|---|
| Lanes that a child has come to live on are *promised* to it, and the rest are shared fairly, with or without more weight for the needy | 30 of 40 |
| **Those who have watched longest come first** | 57 of 60 |

Sharing a shortage fairly starves everyone a little, and then nobody decodes. Seniority is promise 4 said directly. It needs no state, where promises had to be made, trimmed and forgotten.
Seniors have first call on 60% of the lanes, and the seeding on the rest, so that liars who come early cannot starve a large audience.

Newcomers are topped up in order of arrival, since a part of a stream starts nobody. A child is seeded only with what it can pass on, and any more that it needs is a top-up.

**Twelve browsers on data channels** are the hardest case: an 8 Mbit/s origin feeds three, and a link between them carries a third of a stream. A watcher would lose lanes to
newcomers who never started. Over 240 seeds, with 72 or fewer of a second scenario in which four liars claim shortfalls:

| | Runs under 0.99 | With the liars |
|---|---|---|
| Before | 8 to 16, as other changes came | None |
| A watcher who is short weighs 8 or 16 times as much in the seeding | 2 to 4 | **Promise 3 broken**, 0.74 at worst: they say that they are short too |
| Newcomers weigh a tenth while any watcher is short | 5 | 3 runs of 9 |
| **The origin gives out 3% less on links that add framing** | 6 | None of 24 |

So the best cure was one that a liar could use, and what shipped only lets the origin clear a backlog. Room is also no longer kept for a shortfall to grow beyond a stream.

## Other choices

| Question | Tried | Result |
|---|---|---|
| How do renditions share a short cap? | Equally, or by rate and audience | A short `world-ladder.toml` served 0.911 and **0.985** |
| Is an edge with room a source of seeding? | No, or one copy's worth | 0.911 and **0.978** in the same, measured separately |
| May a viewer that can reach few others take lanes from the origin? | No, or yes | `origin` held 17 of 19 and **17 of 17** |
| May newcomers fill a small budget with the best rendition? | Yes, or room is kept for the lowest | `budget` held 3 of 20 and **20 of 20** |
| Should browsers wait while the upload of newcomers warms up? | As before, or not at all | A short `tabs.toml` served 0.9956 and **0.9968** |

## What other families found

The families that nobody had worked on found three places that still did not see the whole.

- **A relay was one seed among many.** When the origin's bookings exceeded their limit it trimmed the largest first, which was always the relay's. In a busy scene a relay with 320
  children had 20 lanes, and the run served 0.78 beside 900 Mbit/s of idle relay. Relays are now seeded first and never trimmed: 0.99. Our first guess was the order alone, and it changed nothing.
  A relay whose own uplink has failed loses that place: on real programs it took a quarter of the cap into a hole.
- **One slow fetch stopped a viewer for good.** A viewer paused during a fetch took the pause for the time that a fetch needs, and from then on aimed at video that was not yet due.
  It showed in 2 runs of 100 fresh seeds of `edge`, and in none of those that we had worked on.
- **A failed edge was tried again at once.** Viewers got a lease on the origin's own port, saw it work, and renewed it at the edge. `outage` held 2 runs of 11. They now stay for 25 s: 12 of 12.
- **A swarm of one asked for two streams.** What viewers cannot carry was added to the copies that seed them. A browser whose WebRTC never connects was then refused a lease by an idle origin, for up to a minute.
  It showed as a browser test that took anything from 40 to 115 s, and at last failed. No swarm now claims more than all its viewers could take.
- **Lending let in viewers who were later sent away.** In `carriers.toml`, a viewer behind a symmetric NAT that lost one parent of twelve was told that it had no path, and left for good. Now it stays while it keeps up.
- **Room was kept for arrivals that could not use it.** The margin covers the time that a recall takes, and by default nothing is recalled.
