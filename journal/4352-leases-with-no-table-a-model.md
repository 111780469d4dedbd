# 4352. Leases with no table: a model

This is a model, made before [4800](4800-one-budget-and-no-shares.md) replaced the shares of [4350](4350-a-dead-servers-share.md).

## The question

A lease would be a signed note that any server renews, with no look-up. Use is counted in sums, by the second in which notes end. Can the budget then hold, with copied notes, raced fetches and two edges, while the origins are parted?

## The model

`scripts/lease_model.py` has two sides, two edges and a budget of 200 notes. The edge is half full to full when the fault comes, and four newcomers a second then want in.
Each second, 0.3% of viewers vanish and, while parted, 1% pick a side afresh. One answer in twenty is lost. An edge sends one stream for each holder, however many copies of its note there are.

A cheat draws all that the edges allow. At a parting it also has the other side renew a copy twice, and then drops that.

What a side knows is two sums for each second and kind of note: those issued, and those renewed. The difference is what lapsed. It may be negative, so that renewing a note twice and dropping one copy makes no room.

## Results

`scripts/lease_model.py 101 20`. Peaks are the worst seed's ten seconds, over the budget. The rest are means.

| While parted | Room is reused after a lapse of | A note is good at | Peak | Peak if all cheat | Holders turned away in a partition of 400 s | Budget watched, long after an origin's death | Holders watching, 5 to 15 s after an edge's death |
|---|---|---|---|---|---|---|---|
| The majority admits in full | Any | Both edges | **1.30** | 2.35 | 0 | 0.78 | 0.96 |
| Each has half of what was free | Any | Both | **2.73** | 3.26 | 0 | 0.66 | 0.96 |
| Half | Tied notes | Both | 0.91 | 3.12 | 62 | 0.62 | 0.96 |
| Half | Those that it admitted | Both | 0.91 | 1.78 | 16 | 0.28 | 0.96 |
| Half | Tied notes | One | 0.91 | 1.56 | 62 | 0.62 | **0.20** |
| Half | Those that it admitted | One | 0.91 | 0.89 | 16 | **0.28** | **0.20** |

An origin's death turned no holder away in any design.

## What follows

1. **Letting the majority admit in full overspends, with no cheats.** The minority goes on renewing, and the majority takes those holders for gone. It is safe only if the minority stops renewing within a lease.
2. **Ties need no table.** A note is *carried* at its first renewal on a side and *tied* at its second, so a lost answer ties nothing. The other side treats a tied note as a newcomer.
3. **Ties do not hold against copies.** A copy of a note from before the parting can be tied on one side and used on the other. Only reusing nothing from before is safe, and a survivor then drains to half of what was free.
4. **A note that is good at two edges feeds two streams.** Naming one edge stops that. But changing edges then needs room, which a dead edge's notes hold for up to 50 s.
5. Raced fetches add nothing only because they share one bucket. The model assumes that, and [4351](4351-a-late-fetch-is-raced.md) tests it.

So no row has everything. **The third is the one to build,** with the promise that exists today: the budget holds for viewers who keep to their leases. A leaked note then feeds one stream at each edge. For a hard ceiling, each edge needs its own limit on all bytes.

## What it leaves out

- It tries one way of cheating, so 0.89 is no proof.
- A copy that is renewed many times uses up room, and so keeps newcomers out. A server would need to remember the notes that it has lately renewed. Losing that harms no holder.
- Trackers, the delay of their sums, restarts, healing, renditions, and limits for each network.
