# 700. The page carried parts of mpegts.js that it never runs

**How it showed.** The page was 398 kB gzipped, and `make web` allows 400. That left no room for fixes.

**The cause.** We bundled the ready-made build of mpegts.js, which is 62 kB. It is compiled for Internet Explorer, and has an FLV reader, four loaders and two kinds of worker. The player uses none of those.

**The fix.** It is bundled from the sources in the same package, with stand-ins for those parts (`web/trim-mpegts.js`). The page is then 377 kB.

**What it costs.** Nothing that a viewer can see. A new version of mpegts.js may need the list of parts to be changed. Its version is locked.

**Test.** `make web` fails over the limit, and most browser tests play MPEG-TS. `web/test/trim-mpegts.test.js` checks that it makes the very same bytes as the ready-made build, of H.264, HEVC, AAC in both framings, MP3, AC-3, E-AC-3 and Opus.
