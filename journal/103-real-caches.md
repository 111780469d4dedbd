# Real caches and real players

## Holding cheats to the budget

Stock nginx can limit requests in all, and bytes only for each connection. But no object is over 152 kB, so a limit on requests is a limit on bytes. The origin
writes the configuration with the numbers filled in. `web/test/edge.test.js` runs it against five hosts that fetch as fast as they can, and checks
every ten seconds of nginx's own log. The price is that small objects meet the limit early; [the guide](../docs/broadcaster/edge.md#viewers-who-ignore-their-leases) says what to do then.

The cache's fill must not compete with a flood of strangers, or an attack on the origin's port would starve everyone on the edge. Its address
cannot be known behind a CDN, so it shows a secret header, and is then second only to the stream.

## What nginx taught us

- Those who wait for an object that another is fetching look again only every 500 ms. So followers get it up to that much late, and HLS parts are no shorter.
- A corrupt copy stays in the cache. Viewers reject it, ask again until it falls due, and go on from the next keyframe.
- Behind a reverse proxy everyone has one address, and so one prefix's third. Our first test of that had room for one viewer, and the second waited.

## HLS

The origin reuses the segmenter that `watch` has for televisions, and cuts parts at frames. MPEG-TS parts work for any input; CMAF parts would save a few percent, and need a second
path for streams that are carried as MPEG-TS. With a cap of 20 Mbit/s, stock hls.js stayed 3.1 s behind for the whole test. With 12 Mbit/s and ffmpeg fetching the segments too, the two
copies did not fit in what the cap could spare, and it slid from 3.8 to 5.9 s.

### Half of those who joined saw nothing

That test passed for hours, and then failed on a quicker machine. Its page always opened at about the same point between two keyframes. Opened at 24 points,
an eighth of a second apart, 11 pages stayed black for good. Segments last a second, so with keyframes 2 s apart every other one has none. hls.js makes its
buffers from the first segment that it loads: with no keyframe there it makes one for sound alone, and the first picture is a fatal error.

| Option | For | Against |
|---|---|---|
| Cut only at keyframes (not built) | What Apple asks for | The target duration must cover any encoder, so players of whole segments fall 6 s or more behind, and VLC [recovers slowly](73-an-encoder-returns.md#hls) |
| `EXT-X-START` names a time in a segment that has a keyframe | One line, for the origin and for `watch`, and for any keyframe interval up to the playlist's length | Some begin further back. RFC 8216 does not list this tag among what a live playlist may change, though players read it only once. |

With the tag all 24 played, 3.1 to 4.2 s behind, where the 13 had been 3.1 to 3.6 s.

The player's log showed two more faults that the picture had hidden. nginx spoiled the path of every blocking reload, because a `map`'s pattern
overwrites `$1`, so the origin refused them all and hls.js fell back on retries. And a playlist that was asked for in a broadcast's first
four seconds was a 404, which hls.js never retries. That request now waits.

### Who may ask

HLS requests are strangers' even when they come through the edge. Anyone can invent playlist queries, and each is a miss.

## Against p2p-media-loader

We wanted a first picture as soon as its, for a fifth of its server's bytes. **That is not shown.** `make compare` has a third entry, with nginx on the origin's
host. At first it was run only with 8 viewers for 50 s, on a machine whose load was above its 32 cores, where our tabs stalled with or without an edge. Two rounds:

| | p2p-media-loader | No edge | Edge |
|---|---|---|---|
| First picture, median, s | 1.08, 1.08 | 5.2, 6.5 | 1.45, 1.33 |
| Server's bytes, MB | 101, 101 | 41, 41 | 68, 63 |
| Picture's age, median, s | 7.5, 7.4 | 2.6, 2.5 | 3.5, 3.6 |

A lease costs a round trip that plain HLS does not have. So small a crowd leaves most of the bytes to the origin's 8 Mbit/s cap, and the edge added about 2 MB for each join.

## A small swarm that collapses

With sixteen viewers on an idle machine, four runs of nine played only 65 to 98% ([results](1005-real-results-of-0.1-and-0.2.md#sixteen-browsers)). Without the edge, none skipped.
In a bad run nginx refused over half of all requests. Most are ranges of a few kB, which its limit prices as whole objects, and a viewer that is refused leaves the edge alone for up to 8 s.
We took that for the cause. These runs shared their machine with other work:

| nginx's limit on requests | Generations played, in each run | Requests refused |
|---|---|---|
| As shipped | 70% | 1,596 of 3,038 |
| Ranges under 20 kB have an eighth of the budget to themselves (`9709484`) | 69% | 1,257 of 3,308 |
| None | 100, 100, 94, 100, 98, 100 and 97% | 0 |

So the limit turns a bad run into a very bad one, but does not begin it. A tab that falls behind fetches the whole stream a generation at a time, so a class for small ranges was soon full too, and we took it out.

We suspected that the fill took too much of a small origin, or that a quick start let a tab begin too soon. It was neither: [entry 165](165-asking-the-tabs.md) found the cause.
