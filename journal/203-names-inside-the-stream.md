# 203. HLS segments travel by name, inside the ordinary stream

## The problem

A broadcaster who has a packager, a CDN and a player will not replace them to try us. To help their player we must deliver its segments byte for byte,
under names that it can ask for. The core delivers something else: one stream of signed generations for each rendition.

## Where the names go

| Option | Why not, or why |
|---|---|
| A name and an offset in each manifest | The core would cut generations at the ends of objects, and audio and video could not share one. Manifests travel more often than the bytes do. Not built. |
| A swarm for each playlist, audio included | A viewer would be in two or three swarms at once, and there are only eight. Not built. |
| **Boxes inside the stream** | The core, the log, tickets, relays and the page's WebAssembly are all unchanged. |

Each box carries a piece of one object, with its name, its length and its offset. That costs about 35 bytes twenty times a second for each track, or 0.3% of 2 Mbit/s.
In return a viewer can start at any keyframe, and can use the part of a segment that it did get. A keyframe here is only a place where a box begins, and comes every second.

The reader is 70 lines of JavaScript and not part of the WebAssembly, which already hands over any generation that is not MP4 untouched.
It sees only signed bytes. Its test and the writer's both read the example in [the specification](../docs/spec/hls.md).

## What a name is

The danger is not a miss, which costs one download, but a false hit, which shows the wrong video. Three candidates failed on paper:

- **The file name.** Variants in different folders use the same ones, and so do ads.
- **Any suffix of the path,** which would need no knowledge of the playlist's address. `low/5.ts` ends in `5.ts`, which may be another variant's.
- **The media sequence number.** Ad stitchers renumber for each viewer.

So a name is the path from the multivariant playlist's folder. The query is left out, because tokens live there, unless the playlist's entries differ in nothing else.
A packager that starts again may reuse names, so a piece has a digest of its object, and a player that asks for a name twice gets it from the CDN.

## Pacing

A segment arrives at once, and the core prices everything by a steady rate. Each object is therefore spread over its own duration, which adds that much delay.
A late one would delay all that follow for ever, so a track runs at 1.25 times real time while a newer object waits, and anything over 2 s behind is dropped: by then players have it from the CDN.

## Following the upstream

`quick-m3u8` parses, because `m3u8-rs` knows nothing of parts. `ureq` fetches, because it has redirection, gzip and kept connections, and the ingest threads block anyway.
The cap's metered connections were not used: they read no faster than a stranger's share allows, so a flood of strangers could starve the input.
The price is that the origin's requests and acknowledgements to the upstream are outside the cap, which the documents say.

A stale copy of a playlist from a cache looks like a packager that has started again with the same names. We wait two target durations before believing the second.

One mistake was caught by a test: `--end-after` counted from the last piece sent, and so could end the broadcast with a part still in the pacer.
