# 1045. Moving a CAVLC slice without damage

**The problem.** To start on open GOPs, the player [shortens one slice header](624-more-streams-with-no-idr-picture.md), and in CAVLC the whole slice moves with it. An uncompressed macroblock is aligned to a byte, so it is then misread.
That had been reasoned, but never run. With x264 at `cabac=0:psy=0:subme=7:qp=6` and a strip of noise, **24 of the first 25 pictures were wrong, at 12 joins of 12.** They had passed the signature check.

| Option | Why, or why not |
|---|---|
| Leave CAVLC alone | Chromium then starts on none of those streams, though few have such macroblocks. |
| Pad the header, so that the slice moves by whole bytes | A header has too few fields that can be spelled two ways. Idle commands were tried in 624, and upset the decoder. |
| Search for the macroblock's code before a byte's end | By arithmetic, one byte in 256 of any slice looks like that. |
| **Walk the macroblocks** | Chosen. Only the first padding has to change, since all that follows it is aligned again. |

The walk checks itself: unless the last macroblock ends exactly where the slice does, the slice is left as it was signed. With it, no picture was wrong at those 12 joins, nor at 12 more with `qp` 1 and 38 and at 1080p.

**What it costs.** It runs once for each join, on open GOPs in CAVLC only. A second of 1080p at 6 Mbit/s took 161 ms where it had taken 86, in single runs on a busy machine.
The walk at first knew only 8-bit 4:2:0 without MBAFF, and [learned the rest later](1047-walking-every-kind-of-cavlc-slice.md). Field pictures were not tried, since x264 makes none.

**The test** is "so do those in CAVLC whose macroblocks are partly uncompressed", in `web/test/recovery-points.test.js`.
