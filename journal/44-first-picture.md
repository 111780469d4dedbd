# Real tabs: why pictures froze, and where a join's time went

## The problem

`make crowd` failed, and we blamed a busy machine. But the same code failed on a machine that ran only two
such crowds: the worst pictures were 10.9 and 11.2 s old, and the median first picture took 3.8 and 3.0 s.
So every tab's requests, connections, lanes and buffer were logged four times a second.

## Freezes

Every picture that passed 8 s was on an uplink of under 1.1 Mbit/s, among the first sixteen. There were three causes.

**A weak tab starved itself.** Its browser acknowledges every packet, which with its reports comes to some
300 kbit/s by arithmetic. It leased the rest of its uplink out, its reports queued behind what it forwarded, and its suppliers
stopped pushing. A tab slower than the stream now leaves 14% of the stream's rate unused.

**Suppliers could not be found.** A tab could be named for 0.75 s in every 3, and a draw by nearness named the
same two or three of so few. Tabs sat on 10–28 of their 34 lanes for up to 16 s. A small pool is now named whole,
and listens without gaps while anyone is searching. [Neighbours](43-neighbours-as-trackers.md) name the rest.

**Scarce pulls went to whichever generation's timer rang first.** So a short tab finished a few here and there, and
could play none. They now go strictly to the oldest.

These are single runs of 45–60 s in Chromium on a busy machine, with each change added to the last:

| | Worst picture | Stalls | Median first picture |
|---|---|---|---|
| Before, twice | 7.9, 7.4 s | 24, 22 | 3.6, 3.4 s |
| Small pools; the player's pace | 6.0 s | 15 | 3.3 s |
| An earlier keyframe; the past first | 11.9 s | 12 | 3.2 s |
| The weak tab's reserve, twice | 5.9, 5.7 s | 6, 5 | 3.6, 3.7 s |
| Neighbours; probing again | 6.5 s | 4 | 3.7 s |
| Oldest first; quicker signals | 4.0 s | 3 | 3.9 s |
| Channels opened in the queue; a smaller download | 4.5 s | 3 | 2.6 s |

One run says little, so the scheduling was tried on a model of the first sixteen, over 80–100 seeds. It is harsher
than Chromium, and does not show the weak tab's trouble at all.

| Model | Median join | Worst delay | Stalled |
|---|---|---|---|
| After the first five rows above | 4.55 s | 6.5 s | 7.0% |
| Asking the tracker as well as neighbours | 4.24 s | 6.3 s | 5.5% |
| Oldest first, with quicker signals and stricter admission | 3.72 s | 5.3 s | 4.0% |
| Channels opened in the queue | 3.45 s | 5.3 s | 4.0% |

Equal shares of the origin, more or fewer seats there, a smaller reserve there and thicker leases did little or did harm.

## Stalls

The core paced generations, and then the player buffered them, so after a late one the player ran dry while the core
held seconds. A tab's core now hands over all that is ready. The player starts at once, and plays at 0.8 to 0.95 of the
true rate until it has 1.5 s in hand. That costs 0.3 s of delay. Waiting for the same cushion would have added a second to
every join. A tab with under 26 lanes waits for 8 generations and not 3: in the model that cut stalled time from 10.7% to 7.0%.

Whatever happens, a picture is taken off the screen at 7.5 s. The test gives no credit for that.

## The first picture

Medians of three runs on an idle machine, before the last row above, in ms since the tab was opened:

| | Reopened, in a running swarm | The first sixteen |
|---|---|---|
| Player downloaded | 20 | 530 |
| First request | 130 | 620 |
| First answer to an offer | 550 | 1,030 |
| First channel open | 790 | 1,330 |
| First lanes | 960 | 1,830 |
| 30 lanes | 1,590 | 3,050 |
| First picture | 1,820 | 3,580 |

We had expected the download to matter most. It was the wait for suppliers, and then for a keyframe.

- **A lost SCTP packet cost a second**, on 12 of 55 channels to the origin. A native node now greets a browser that is slow to
  greet it, and acknowledges the cookie unseen. None of the next 16 took over 0.25 s.
- **An earlier keyframe is used again**, if it is under 1.5 s old and six suppliers are being dialled.
  [It had hurt](42-narrow-links.md) while the past was fetched last.
- **One pause in a probe** made 20 Mbit/s look like 0.6, and that tab was queued for 7 s. An uneven train is now repeated.
- **Most of the first sixteen are queued until they are measured.** They now open all their channels meanwhile.
- **A tab's first request is answered without a cookie**, and it keeps asking a tracker that has time.

The last two hold only for audiences under 32. Tried for all, this step's changes took a simulated storm's `served` from 0.69 to
0.58–0.60. Confined, they took it from 0.67 to 0.69 over three seeds.

## The processor

Half of the page's thread went to the portable coding kernel: the module was built with SIMD, and had no kernel that used it.
Adding one took that thread from 20% of a core to 12%. What remains is mostly the browser's cost for each packet, a fifth of a core or more in its
network, WebRTC and IPC threads, where HTTP has next to none. Timers are 3%, encryption 0.3% and mpegts.js under 1%.
In all, a tab used 1.7 times p2p-media-loader's processor before, and uses 1.5 times now.
