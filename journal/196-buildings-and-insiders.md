# Buildings and insiders in the lab

**The problem.** The lab could put viewers behind one address, but not on one network, so nothing measured how many copies a building draws.
And each attacker had a prefix of its own, which is the one case that rationing by prefix handles well.

## LANs

- **Every LAN has the same private addresses,** as real ones do. An address that leaks to another building reaches a stranger there, not nobody.
- **A LAN of 500 spans two /24s.** The core took a neighbour to be in its own /24, and a real building need not oblige.
- **A browser is told nothing.** The simulator used to hand a browser's core its private address, which no page knows. Browsers now offer mDNS names,
  which only browsers on the same LAN resolve. One whose UDP is blocked offers that name alone, after the page's one second of gathering.
- **A native viewer resolves no names,** so it must offer its private address for a browser to check. The model does that for browsers in its own prefix.
- **`copies_in` counts everything that came down the links,** control included, from when the first viewer asked. Dividing by the whole run would have
  flattered a building that arrives late. One viewer alone draws between 1.0 and 1.3.

A LAN's delay of 1 ms shortens the simulator's windows from about 15 ms, so such a run gains less from threads.
A packet from the LAN could overtake one in the downlink's queue within a window. It waits for it instead, which costs under a millisecond.

Before any change to the core, 30 browsers in one building were served 0.37 and 100 native viewers 0.29, each with 3.5 copies coming in. The LAN was
used. The rest were refused, since a prefix is believed for about one viewer's upload.

## Insiders

`among = "phones"` deals a group round another's prefixes. We first meant to give each guest an address of its own there. But a liar on a carrier's
network shares its address too, and a rule for each address would then have looked like a cure. So guests are housed as their hosts are.

Addresses were computed from a host's number. Guests made that arithmetic too intricate, so shared prefixes are now a table. Older scenarios
keep their addresses, and gave the same reports.

`scenarios/extra/mobile-liars.toml` has a liar in a tenth of the homes, and six kinds inside each of the carriers' prefixes.

## Against delivery reports

A child reports a parent that granted it lanes and never sent anything. A tracker believes three prefixes, and takes three reports a minute from each.

- **`blackhole_sly`** passes one genuine packet to each child, and so is never reported.
- **`slander`** forwards as it should. Slanderers form cells of three, and each cell discredits the three best honest uploaders that no other has.
  Left to themselves they would seldom name the same victims, so the lab lets them confer once a second, and tells them the true uplinks.
- **`collude`** does both.

Against the first version of the reports, as mean `served`, and runs with an `on_time` under 0.99:

| The extra viewers are | `few-holes.toml`: 3 beside 12, 30 seeds | 9 beside 90 browsers, 10 seeds |
|---|---|---|
| Honest | 0.930; 0 | 0.995; 0 |
| `blackhole` | 0.841; 5 | 0.985; 0 |
| `blackhole_sly` | 0.835; **12** | 0.985; 0 |
| `slander` | 0.886; 2 | **0.938**; 0 |
| `collude` | 0.748; **20** | 0.978; 1 |

One packet is enough to escape a report. And slander is bounded in viewers, not in upload: nine slanderers remove the nine best uploaders, who have far more than a tenth of it.

At `085cd22f`, seed 1, `building.toml` is served 1.0 with 6.4 copies coming in. `mobile-liars.toml` is served 0.992 with an `on_time` of 1.0, but its slowest 1% wait
21 s. Nearly half of all its waiting is for a tracker's first answer.
