# 165. Asking the tabs what they decided

**The problem.** Sixteen real tabs with an edge [sometimes collapsed](103-real-caches.md#a-small-swarm-that-collapses), and [sixty](1005-real-results-of-0.1-and-0.2.md) waited three times as long as the forecast. The lab showed neither,
and we had reasoned about both from totals. The core says why it does things, but a tab throws that away. So we built one that prints it, and had the origin print its leases. One run showed more than all our guesses.

## Half of the origin for one tab

The origin was giving 34 of its 65 lanes to a tab that could forward nothing, and about one lane to each of the rest.

That is the stream which it [keeps for a viewer whose NAT is untested](79-scarce-paths.md). A tab tests its NAT by its connections' statistics, and those say nothing if it has no NAT at all. So it stayed untested among ten parents.
If one call to a crashed peer then failed, it presumed itself symmetric, with the same result. The model of a tab always had an answer. The edge made it worse, since it takes a third of that origin, and since a tab that starts from it has played before it has any peer.

Reaching peers is itself the test. Two connections by IPv4 now count as one, and a NAT is presumed symmetric only if more calls have failed than worked. That needs no statistics, which other browsers may not give either.

## Dropping parents that nobody could replace

In 75 s, sixteen tabs dropped 268 parents for delivering little, when each had only fifteen to choose from and was looking for more. A poor parent is now kept for as long as that search goes on.
Its lanes move to better ones anyway. In the next run 9 were dropped.

The auditor then found that this also kept a parent that sends nothing and offers no pulls. Three of those among twelve simulated tabs left an `on_time` of 0.84, where it had been 0.94. So a poor parent is kept only if
it has once been of use, which gives 0.94 again. Leaving such parents' offers out of a viewer's shortfall was worse: 30 runs of 48 under 0.99, for 20.

## An edge that counts requests

A tab that was behind fetched one generation at a time, and had two fetches under way, which is slower than the stream. The pipeline is now measured in generations.
And nginx, which can limit only requests, refused most of those small ones. A refusal now has a tab fetch the rest of each object at once for ten seconds, and pause for a moment where it paused for up to 8 s.

We also worked out how stock nginx could charge by size: sixteen zones, of which a small range takes one at random and a whole object all. We did not build it, since the client's way also suits a CDN that bills by the request.

| Sixteen tabs with an edge, real | Generations played, in each run | Time stalled |
|---|---|---|
| Before | 65, 74, 85, 97.6, 99.8, and 100% four times | 0.6 to 48% |
| Fetching mended | 95.2, 98.6, 99.0, 99.6, and 100% six times | 1 to 9% |
| And two peers are a test | 98.3% | 5% |
| **And all the rest** | 100% five times | 0.5 to 1.1% |

**Wrong guess:** that fetching was the cause. Mending it hid most of the harm, for up to twice the bytes.

## Loss that a far tab makes for itself

In the record of the sixty, the longest waits were not in the queue. Tabs in Asia were admitted, got half a stream from a dozen parents, and gave up.

A tab [limits each connection](42-narrow-links.md) by the window that its loss allows. But a page drops what waits behind a stalled channel, and stalls are long on a long path. Far tabs measured 8 to 11% where the network lost 5, and the model's measured 7 at most.
So they asked each parent for a third less than it could carry, and declared up to a quarter less upload.

Those drops come in runs, and never reach the window. Counting each run once is TFRC's *loss event rate*, which is what sets a window in any case. By it the same tabs measure 6 to 7%.

| 24 real tabs up to 260 ms apart, on an 8 Mbit/s origin; one run each | Watched | First picture, p90 | The slowest | Stalled |
|---|---|---|---|---|
| By packets lost | 1,274 s | 22.7 s | Never | 0.3% |
| **By loss events** | 1,451 s | 10.6 s | 26.5 s | 0.7% |

The lab sees little difference: `served` is the same for the sixty, and about 0.01 higher in two small swarms that are short of upload, over eight seeds. We have not run sixty real browsers again.
