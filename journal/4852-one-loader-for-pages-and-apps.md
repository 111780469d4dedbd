# 4852. One loader for pages and apps

**The problem.** With a packager's HLS as its input, only hls.js could use the swarm. With an encoder as its input, apps could, but lost DRM and advertisements for each viewer. A league needs both. The rules that keep other video from being played were 900 lines of JavaScript, found one bug at a time, and must not be written twice.

## Where the rules live

They are now `crates/loader`, which has no I/O. It tells a driver to wait, fetch a range, fetch the whole, or deliver. The drivers are hls.js's fragment loader, a plugin for Shaka Player, and the proxy.

| Where a page runs it | Verdict |
|---|---|
| In the core's module, in its worker | No. That download has 4 kB to spare, every step would cross a thread, and the core comes only after the loader has decided to join. |
| **In a module of its own, on the page's thread** | **Chosen.** It is 29 kB gzipped. Requests that come before it go to the CDN, and it is told of them afterwards. If it never comes, or traps, the picture goes on. |

That is a cost: a bundled page loaded 5 kB before it joined, and now loads 40. Nothing waits for it. Addresses are split by hand, since the page and the proxy have each normalised them already.

## What a proxy cannot see

| It lacks | It does | Not built |
|---|---|---|
| The player's buffer | It adds up what the player has fetched in order, and takes it to play at once. That errs early for a player that waits or pauses. | CMCD has the true figure, but players send it only if they are told to. A fixed wait would stall a player that is near the edge. |
| A way to date a hit | With several qualities, it sends the body at the CDN's speed, while the player has over a second in hand. | At loopback's speed, a player would take the top quality on any line. |
| A way to make a player wait over 8 s | It sends one more header every 4 s. ExoPlayer times each read, and measures only the body. | Sending the segment as it comes would look like a line just as fast as the video, and lower the quality. |

Each of the proxy's paths holds the CDN's address under a MAC. A table would need a bound, and a day's rewind window would pass it.
The playlist parser, the cookies and the rule against private addresses are the origin's, moved to `node`.

## ExoPlayer with CENC and advertisements

Real ExoPlayer played Shaka Packager's CENC for 70 s, in the Android library and through `watch`. A fifth of the segments were each viewer's own, between discontinuities. The swarm supplied 64% and 61% of the bytes, of at most 70%: the segment after each break comes from the CDN too.
Then the origin was killed. Neither stalled. The device's DRM was a stand-in, and nothing was decrypted or decoded.

## Sixteen viewers: a miss

[The runs](5351-results-up-to-0.6.md#exoplayer-through-the-proxy) saved 44% at a cap of 8 Mbit/s and 8% at 4, against a goal of 70%. The first saved 3%.

- **The loader left just as it was let in.** Its trial of 30 s ran while it queued, and a first agreeing segment takes about ten more. The trial now begins with the first byte. That is worth perhaps five points, from one run of each.
- **The swarm admitted few, with or without the proxy.** As a control, 16 plain `watch` took an encoder's video on the same lines, with no churn. After 45 s at 4 Mbit/s, release 0.6.0 had let in 6 and this code 1. At 8 Mbit/s this code had let in all 16. Each was run once, side by side. Browsers once saved 74% at 4 Mbit/s, on a machine with a quarter of the load.
- **Not explained.** At 8 Mbit/s, several who replaced a leaver were still connecting after 40 to 60 s, and some who were live saved nothing for 30 s. We do not know how much of this is the starved machine. Run it on an idle one first.

**A wrong guess.** The first adapter for Shaka saved nothing, since Shaka calls an `EVENT` playlist in progress, and not live.
