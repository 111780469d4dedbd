# 6203. The proxy, with time to run

**The problem.** With 16 viewers, 5% loss and churn, [the proxy saved 8 to 44%](4852-one-loader-for-pages-and-apps.md#sixteen-viewers-a-miss) of the CDN's bytes, against a goal of 70%. Those runs had four cores of a machine whose load was 100 to 160.

`make compare-proxy` was run again as it is: real ExoPlayer with nothing decoded, 180 s, 28 visits, and an origin's cap of 4 Mbit/s. It shared 12 cores with two other real-time runs.

| | Load, of 32 cores | Sent by the CDN, MB | Saved | Sent by the origin, MB | Stalls |
|---|---|---|---|---|---|
| Alone | 63 | 838 | | | 0 |
| Through the proxy, at `79e77a00` | 28 | 202 | **76%** | 63 | 0 |
| The same, at about `ea0a86d0` | 64 | 207 | **75%** | 65 | 0 |

**Nothing in the proxy or the loader was changed for this.** The earlier runs had a starved machine, and came before later work on admission, such as [5300](5300-queued-beside-spare-upload.md). We did not find out which mattered more.

**What is left.** About 50 MB are the origin's own download, and about 95 the three segments with which each visit starts, so no loader could save over 83% here.
With a scripted player in ExoPlayer's place, ten visits took 4 to 9 MB each from the CDN, nearly all before the swarm first supplied it. That is those three, any wait in the queue, and the one that is compared.
So the share depends on how long people stay: that run lasted 120 s, and its CDN sent 186 MB, which is about a third.

**Shaka Player** has still not been measured with 16 viewers. With three for 50 s, the swarm supplied 23 MB and none stalled.
