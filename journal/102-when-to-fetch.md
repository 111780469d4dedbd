# When a viewer fetches

## One rule

Quick starts, repairs and viewers with no path could each have a design. They have one: *a generation that is overdue is fetched*. With no parents,
everything is overdue. With parents, a generation is overdue when it is 0.7 s older than theirs usually are, and at least 2 s old, so that
a parent who fetches does not drive its children to. The three differ only in the lease that they ask for. Native viewers start from the swarm
in a second, so only tabs ask for a quick start.

A tenth of `world-edge.toml` for 110 s, one seed, when the rule was new:

| | No edge | Edge |
|---|---|---|
| Tabs' median join, s | 2.86 | 1.04 |
| Phones served | 0.943 | 0.990 |
| Offices served | 0.07 | 0.82 |
| Thin lines served | 0.13 | 0.15 |

## Seeds

At full size that rule was not enough. Tabs' joins leave the origin little for the stream, and from 9,000 viewers on, the swarm fell behind as a whole
([journal 96](96-one-websocket.md)). Everyone was as late as their parents, so nobody fetched until 4 s, when all asked at once and 28,000 were refused.
Now 3% of strong uploaders fetch whatever is 1 s old, and so put whole generations in all over the swarm. `world-edge.toml`, seed 1:

| | Tabs served | Phones | Offices | Wasted | Repairs, GB | Offload |
|---|---|---|---|---|---|---|
| No seeds | 0.850 | 0.840 | 0.706 | 0.203 | 8.5 | 0.899 |
| **3%** | **0.997** | **0.998** | **0.959** | 0.043 | 3.2 | 0.915 |

Seed 2 gave 0.997, 0.998 and 0.933. Both meet every expectation but two: tabs join in 1.6 to 1.7 s at the median, for 1, and in 8 to 9 s at the 99th percentile, for 5.
**Seed 3 meets only three of the ten:** tabs were served 0.938, with 12,000 repairs refused and 0.124 wasted. So 3% is not always enough. More has not been tried at full size.

A few early fetches cost less than many late ones. A few other commits lie between those two runs. On one program, with a tenth of the audience and
an origin of 8 Mbit/s, tabs' `on_time` was 0.87 with no seeds, 0.94 with 3% and 0.98 with 10%.

## Thin lines

We expected the edge to serve thin lines by repairs. But their uplinks are 90 to 500 kbit/s, and a dozen DTLS handshakes fill those for seconds, so that
TCP's acknowledgements do not get out either. Kept off the swarm altogether, they were served 0.46, against 0.17 on the same code. So a tab whose fetches are slow while it
tries to join now leaves the swarm for 40 s, doubling, and lives on the edge: HTTP fallback. The same tenth:

| Falls back after | Thin lines served | Other tabs served | Offload |
|---|---|---|---|
| Never | 0.13 | 0.998 | 0.908 |
| 2 slow fetches | 0.37 | 0.992 | 0.878 |
| **3** | **0.31** | **0.998** | 0.890 |
| 4 | 0.32 | 0.997 | 0.891 |

At 2 it also caught tabs that share a fast line with a download. They do better in the swarm, since one TCP connection gets too little beside another.
A tab with children stays unless its own downlink is proved too slow, and one that gets nothing from the edge goes back within seconds. So a slow edge cannot take the swarm apart.

Dialling only two parents until the uplink has been measured halved thin lines' median join, from 13.5 to 7.0 s, but they were then served 0.32 against 0.36. It was dropped.

## After an outage

Our first viewer went on from the oldest generation that could still arrive in time. It then ran along its deadline, and lost the end of every keyframe interval.
It now jumps to a keyframe that the origin names, at most 60% of the delay bound old. For eight offices and ten seconds of outage, over 16 seeds:

| | Served, mean | Worst |
|---|---|---|
| Fetch again after each timeout | 0.823 | 0.778 |
| Give up sooner on old generations | 0.818 | 0.786 |
| Probe with one byte every 750 ms | 0.825 | 0.757 |
| **Probe, and then ask for a fresh keyframe before fetching** | **0.829** | **0.800** |

We thought that the time went in noticing. It went in filling an empty cache with objects that were too old by the time they came.
