# 1061. Any CDN as the edge

## The problem

The guide said that a CDN would do, and only our own nginx had been tried. Reading three CDNs' documents, and running Varnish, found five failures.
Each is now a script in `audit/cases/operations`. Varnish 7.1 and nginx are real. The CDNs are stand-ins for their documented rules, and no real one was run.
Viewers have no peers, the stream is 1 Mbit/s (0.6 for the browser), and the cap cannot carry them. All ran on loopback, on a busy machine.

| Case | 0.4.0, one run | Now | The change that does it |
|---|---|---|---|
| The first origin returns to stand by, behind CloudFront | No video for 18.8 s of 20 | 0.2 s | 404 for the other origin's objects |
| A stall of 4 s, behind Varnish, with 40 viewers | The median viewer waits 19.7 s | 3.9 to 4.8 s in nine runs; 2.9 to 3.6 for the control | One copy for a crowd, and [1062](1062-no-skip-after-a-silent-edge.md) |
| A stall of 2.6 s, with 12 viewers | The worst loses 11.0 s behind CloudFront, 6.1 behind Cloudflare, 16.3 behind Fastly, and 22.9 if that passes on `no-store` | Up to 2.1 s in five runs, which was added delay in the two that were examined | 409 with `max-age=0`, and one copy for a crowd |
| Three requests in ten get a 429 with no CORS header | Chromium stands still for 19.4 s of 42 | 0 | A failure with no head, from a server that has just answered, is a refusal |
| A User-Agent is required | 2 of 8 apps play | 8 | Sending one |

## Which statuses

**Not yet made.** Some versions of CloudFront's guide say that it keeps a 404 for ten seconds whatever its headers. A later one exempts `no-store`, and the stand-in follows the worse.
Fastly ignores `no-store`, and VCL that obeys it passes every later request too. 409 is on nobody's list. By itself it cured both kinds of Fastly, but left 5.1 s lost behind CloudFront,
9.2 behind Cloudflare, and a wait of 19.3 s behind Varnish: their waiting requests all come on to the origin.

An empty 200 that is kept for a second would keep every cache merging, at any size of audience. It was not built: each pause would cost up to a second more, and a cache with a minimum lifetime would lose the object.

**The other origin's.** CloudFront fails over on 403 and 404, but not 410. A firewall's refusal is a 403 too, and a viewer should not ask for a new lease after each of those. So it is 404, as for the playlist.

## One copy for a crowd

| Rule | Result |
|---|---|
| After any 409, a network gets two copies of an object each half second | Varnish 4.9 s. CloudFront and Cloudflare lost 1.9 s, probably since two copies share one copy's allowance. |
| The same, but one copy for an address | They lost 0.8 s at most. But our own nginx was refused for 2 s on end: its log shows four copies of one object that it did not keep, probably fetched for viewers who had given up. |
| **Only after three requests have waited at once for that object: one copy, then 409 for half a second, once** | As in the first table. A cache that merges never meets it, and one that keeps nothing loses half a second. |

## The other mismatches

| Subject | What was done |
|---|---|
| CloudFront forwards ranges | The edge always gets the whole object. A viewer that is passed all of it pays its lease for all. |
| We closed idle connections at 3 s, and those for HLS at 120 s | One that has shown the key may idle for 923 s, longer than any of the four keeps it, and has no limit on its age. |
| Timeouts for a dead origin, routing to a standby, queries and caching for HLS, public certificates, redirects, firewalls | The origin cannot change them. The guide and `check` name the setting. |
| No `Date` | Left. A cache adds its own, and one from a wrong clock would make objects look stale. |
| No answer to a preflight | Left. Caches pass `OPTIONS` on, so each repair would reach the origin. A page now takes the failure for a refusal. |
| The page is always gzipped | Left. It does not come from the edge. |
| Requests are billed; there may be no spending cap | The guide says so. |

The case of the shorter stall first counted generations played in 24 s, which cannot tell loss from delay, and it missed its limit of 2 s once, by 0.1.
It now allows no skip at all, and at most 2 s more delay than the control. In three runs nothing was skipped, and up to 1.4 s was added; 0.4.0 skips 4 to 85 generations.
Where waiting requests all come on to the origin, the added delay is real: they are held twice, and probably time out.

With 100 viewers, the median wait behind Varnish was 4.5 s, against 3.4 for the control (one run).

## What is left

During a stall, a cache that does not merge still sends the origin one request for each viewer. The stand-ins call from one address, and a real site may call from several networks.
