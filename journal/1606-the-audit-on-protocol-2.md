# 1606. The audit on protocol 2

`make audit` had not been run whole since 0.4.0. We ran it in parts at `a9a36b9c`, on seed 1, beside other work. What had failed because of the product was run again at `1729c83a`.

| | Checks | Passed | Fixed in the product | Repaired in the audit | Listed | Still unexpected | Not run |
|---|---|---|---|---|---|---|---|
| Six broadcasts | 129 | 117 | | | 3 | **9** | 0 |
| Attacks | 71 | 69 | 1 | 1 | | | 0 |
| Drills, one of them new | 22 | 21 | | 1 | | | 0 |
| Security cases | 29 | 17 | 2 | 2 | 8 | | 0 |

Three guards of 0.4.0 had broken: [the origin's memory](1602-one-copy-of-each-object.md), [nginx's reserve](1603-a-reserve-in-each-part.md) and [the cost of an announcement](1604-a-members-followers-are-summed-as-they-change.md).
Only `standby` was also run with the stand-in for a later release, at `ad90d7c9`, and it kept all 20 checks. The others mixed the program with itself.

## What was out of date

- Five broadcasts could not start their delay lines, and three security cases could not start a browser.
- `transcoder_crash` took the origin's `nft` for a second ffmpeg.
- `ailing` took the separate tracker for another viewer, and so counted 1,597 packets that broke a viewer's privacy. With the tracker among the servers there were none.
- `cheat_at_the_edge` failed in three runs of five. Its cheat shared an event loop with the honest addresses, and held them up. With a process of its own, at the same rates, it passed five of five.
- Four checks would have passed on a packet that no longer parsed: a sealed ticket, a pass that is shown on, and two offers. Each now needs a reply that shows that it was read.

## What was starved

At a load of 160, six of the first seven attacks left viewers with 56 to 82% of the video. Linux divides a busy processor among sessions, and the audit's 160 programs were in one. With a session each, the same program kept all seven at a load of 130.

`far` broke two checks at a load of 260, while its delay lines were up to 197 ms late. At 19 ms it kept them, and the simulator lost nothing over such a cut on six seeds.
`office` and `office_of_browsers` failed in the same minutes, and passed when run singly. We have no other evidence that those two were starved.

## What is still red

`ailing` failed 9, 10 and 9 checks in three runs. Its delay lines were late for at most 0.4% of the time in the last two. 0.4.0 failed only listed ones, so this is a regression.

Most of them concern the four viewers who have only the edge, whose budget has room for about four.

| Run | What happened |
|---|---|
| `a9a36b9c` | All four lost their places to a starved tracker. [We fixed one cause of that](1605-a-starved-trackers-places.md). |
| `ad90d7c9` | The edge was slow for 15 s, and 20 s later the standby took over. All four were then queued for over 30 s. There was also a needless takeover from a slow disk, and two newcomers took 16 and 23 s to get past the starved tracker. |
| `1729c83a` | One browser was queued from 30 s to the end. Another was queued for 32 s after that takeover, and an app lost 16 s as the tracker recovered. A Chromium in the swarm decoded 96.2%, and the viewer with a symmetric NAT 98.99%. |

We have not traced these. Our guess is that [members whom the edge feeds](1303-the-edge-sends-the-rest.md) now hold places that viewers with no other path need, and that a tracker's share and a survivor's half of the budget leave too little for one more.
