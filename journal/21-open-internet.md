# The open internet: rationing by standing and by range

## The problem

The core was first written for an honest audience. We then read it as an attacker would, and wrote a
test for each suspicion before mending anything. The rig has a 1 Mbit/s stream, an origin capped at
6 Mbit/s and no loss, so its figures rank designs and no more. What one attacker could do:

| Attack | Effect before |
|---|---|
| Three links to the origin, each sending 1,000 reports a second of 32 impossible pulls | Every refusal was a packet sent ahead of the stream: 0 of 8 viewers playing |
| 50,000 forged joins a second at the origin | 1 of 6 newcomers playing after 10 s |
| 50,000 requests a second from one /24 with valid cookies | 0 of 6 |
| 1,000 boasting adverts from one /24 | 0 of 6; and 300 of them opened a full swarm's gates |
| Naming accomplices at false addresses, then punching from the true ones | 10 suppliers from one /24, against a limit of 3 |
| 100 dials from one host | 16 or 17 links held at a supplier, with no limit by address |
| A separate tracker | Could name the origin's key, and aim punches at 127.0.0.1 |
| A supplier whose timestamps jump | Children's lag rose from 0.5 to 1.9 s; with jitter capped at 50 ms, 0.6 s |
| A supplier that mistimes a probe | The newcomer never uploaded |

It also showed that with exactly one separate tracker, nobody was ever admitted.

Two more came from reading the browsers' way in. With 200 file descriptors, 250 idle TCP connections
left none for the log's next segment, and the origin stopped. And an offer could name 127.0.0.1 as a
place to punch.

## A tracker's budget

Fixed shares for cookies and for answers would waste one while the other was short, as it is after
every restart. Instead there is one bucket, and better standing may draw it deeper: strangers to
zero, those who ask a second time one step below, proven addresses two. A range that has lately had
more than 8 favoured answers plus 1/64 of all counts as a stranger. So a carrier's NAT always gets
that share, and whatever is left over, and is never refused outright.

Time to first play for six newcomers, under 50,000 datagrams a second:

| Flood | Seconds |
|---|---|
| Junk | 0.43–0.47 |
| Forged joins, at a separate 50 Mbit/s tracker | 0.43 |
| Forged joins or requests for the time, at the origin | 0.45–0.60 |
| One /24 with cookies, at the origin | 0.83–0.87 |
| Forged joins at the origin, each sent twice | 1.4, 1.4, 1.5, 3.0, 3.1 and **19.7** |

The last row is the attacker who has read this page. Asking twice is no proof, and only work or a
bigger budget would beat it. Proof of work was passed over: it costs phones most, and a newcomer
behind a NAT cannot bind it to an address that it does not yet know.

**A wrong guess.** Two flood tests passed at first against the old code. Within each millisecond the
rig delivered honest packets before injected ones, so they always won the tokens. It now shuffles.

## Places for one range

The test is a crowd of 30 behind one address, among 20 others, all of whom must get to watch.

| Children that a range may have at a viewer with 110 lanes | Result |
|---|---|
| 3 | Over a dozen of the 30 dark |
| 13 | 2 dark. And 13 squatters would hold over half of the uplink |
| 3 with full rights, and up to 27 that lease only below 72% load and lose their lanes above 76% | All play, and squatters leave room for others |

A limit on count alone cannot tell a carrier from a squatter. Letting the surplus have only what
nobody else wants makes the difference not matter.

In the tracker's pool the same crowd is simply left out beyond 3 places plus 2%. It still watches,
but its upload goes unused and its demand uncounted. That is a real loss if one /24 is a large part of
an audience.

## Cost to an honest swarm

`club.toml`, seeds 1 to 3, before and after all of this and entry 20:

| | Served | Join p99, s |
|---|---|---|
| Before | 0.9996, 0.9990, 1.0000 | 9.5, 7.4, 2.9 |
| After | 0.9996, 0.9980, 1.0000 | 9.5, 11.7, 2.7 |

Seed 2 is worse. Three seeds cannot tell that from chance.
