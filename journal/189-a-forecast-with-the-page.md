# 189. A forecast that includes the page

**The problem.** The rig times a real browser from when it is sent to the page, and the simulator began at the core's first instruction. Half of the gap between them was
therefore by definition ([entry 106](106-real-crowds.md)), and a real fault of half a second could hide in it.

| Option | Why not, or why |
|---|---|
| Add the load times that the run measured | It is no longer a forecast: a page that had grown slow would excuse itself. |
| A fixed half second | It does not know the page's size, the loss or the viewer's downlink. |
| A site among the simulator's hosts | A new kind of host, with an address and a place in every table, for one download that meets no other traffic. |
| **Play the download out by itself, with the simulator's TCP** | One file. The core starts when it ends. |

It is an option, `--page-bytes`, and not a key of the scenario, since the size belongs to the release. The rig takes it from the site that it serves. The given scenarios' figures still begin at the core.

`rig-tabs.toml`, seed 1, with a page of 400 kB:

| | `served` | Median join, s |
|---|---|---|
| No download | 0.9998 | 1.49 |
| The download, and then the core | 0.9990 | 2.16 |
| **The same, with the WebSocket opened once the HTML has come** | 0.9992 | 1.95 |

The last is what the real page does ([entry 188](188-head-start.md)). Leaving it out would have brought the forecast nearer to what real browsers took, for a false reason.

**Still left out:** the lease that a page asks for early when there is an edge, and all of the browser's processor time. [Entry 223](223-real-browsers-on-rtp.md) shows that the second is most of the gap that remains.
