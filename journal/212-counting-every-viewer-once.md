# 212. Counting every viewer once

## The problem

The dashboard was wrong about three kinds of viewer. The first two figures are from the tests that now guard against them, run on the old code.

| Viewers | The dashboard said | Why |
|---|---|---|
| 8 with no UDP, all playing on leases | 0 watching, 5 queued | "Watching" was the size of the tracker's table. A viewer on a lease is not in it, and goes on asking to be. |
| 50 on three renditions | Up to 66 watching | The tables were added up. A viewer is in two while it switches, and for as long as it carries a lower rendition for others. |
| An office behind one address | Whatever one of them said | The [sample of screens](131-what-people-see.md) followed one viewer in each prefix. |

## Who is watching

A viewer now counts where its picture comes from. Every message to the origin already names the rendition on its screen, so the tracker marks that entry and unmarks the
others. Holders of a lease for want of a path are added, unless a table counts them. They no longer report their time as waiting, and their requests for leases carry what they
have played. Before, they reported only after a miss, so the share on time was unknown or too low.

Removing the old entry at a switch would have been simpler. But admission reads the tables, and it is right that a viewer who carries a rendition counts towards that swarm's supply and demand.

## Who is in the sample

Only the last was built. The others fail on paper.

| Option | Against |
|---|---|
| Sample viewers, with a vote each | One machine with many ports speaks for the audience. |
| Weigh a prefix by the square root of its viewers | Ten prefixes of 200, with fifty ports each, would have 27% of the votes and not 5%. |
| A fixed few seats for each prefix | Too few for an office, or too many sockets for 512 prefixes. |
| **Divide the 512 seats equally among the prefixes. Those seated in a prefix share its one vote.** | A carrier still counts as one home. |

An office that is the whole audience is now covered to its last viewer, and a large audience is sampled just as before. Votes are shared afresh for each figure, among the viewers
that it is about. So the row for browsers describes an office's eight browsers, however many apps sit beside them. The test in which ten prefixes lie from fifty ports each keeps its bound of 5%.

## What it costs

- A browser in the sample keeps its WebSocket, so a few large prefixes now hold up to 512 between them, as many small ones always could.
- The warning of failed starts needs three failures, which can now all be in one prefix. One liar can raise it in an audience of fewer than ten prefixes.
- Prometheus's histograms take no weights, so they still hear one viewer from each prefix.
