# 1380. The waterfall of a first visit at 5% loss

**The problem.** `make first-picture` took 1.4 to 2.1 s with an edge, 100 ms and 5% loss. We want 0.8.

## The floor

| Chain | Round trips | Bytes |
|---|---|---|
| The page | 2 | 3 kB |
| Then a socket and a lease; a keyframe's generation in slow start | 2 + 2 | 35 kB |
| Beside those, the script on a new connection | 1 + 3 | 47 kB |
| The verifier, on the page's connection | 3 | 96 kB |
| mpegts.js, once the lease has said that it is needed | 2 + 2 | 43 kB |

That is 0.6 s, and about 0.1 to decode. Four chains must all end, and one packet in twenty is lost: the keyframe's 25 packets lose one 72% of the time, and a lost SYN costs a second.
The prototype that took 0.59 s had one chain, no lease and no verifier. **So 0.8 s is within reach without loss, and we do not think that it is at 5%.**

## What the traces showed

| Seen | Cause | Change |
|---|---|---|
| The keyframe often took over a second, though the edge logged a hit | It followed the request for the list of trackers on one connection. nginx answered that from a stale copy, and read nothing more until its background update had ended. | No updates in the background. One visitor in each 3 s waits for the list, which no picture needs. |
| The second object, and mpegts.js, began with a handshake | `preconnect` opens nothing if the server has one connection already | `HEAD` requests open them while the lease is on its way |
| mpegts.js was asked for up to 0.6 s after the hint | Only the main script acted on that | The page's own script does |
| The verifier came last | It is the largest, and had a new connection | It takes the page's |
| 0.2 to 0.6 s from the first verified video to the first append, on a busy machine | The core had just come. We take it that its peer connections held the page's thread. | The core waits up to 0.3 s for the picture |

## What they gain

In ms. The first table is from a busy machine: medians of 13 visits at 5% loss, one run each.

| | First object | Picture |
|---|---|---|
| Before | 1,554 | 1,859 |
| nginx's setting alone | 1,217 | 1,566 |
| That and [the new hand-over](1381-an-opening-that-speaks.md) | 1,143 | 1,546 |

The other four were timed only together. These took turns on a machine of their own, but beside a crowd of 16 browsers, which at times overloaded it. Each is the median of eleven visits.

| | Before | With all |
|---|---|---|
| 100 ms, 5% loss | 2,095, 1,615, 1,426 | **1,182, 1,333, 1,243** |
| Its worst visit | 2,785, 2,912, 3,093 | 2,034, 1,962, 1,889 |
| 100 ms, no loss | 1,356, 1,034, 1,116 | **974, 1,093, 875** |
| 30 ms, no loss | 1,108, 470, 482 | 574, 681, 469 |
| The longest still at 5%: the median visit | 283, 202, 332 | 203, 143, 250 |
| The worst visit | 734, 923, 750 | 834, 686, 517 |

At 30 ms nothing is gained, and perhaps a little lost: the script now comes later, and needs 0.2 s of processor before there is a picture.

## The stills that are left

A third object is now fetched as soon as the first begins to come. Every still of over 0.5 s that we then traced was a wait of 1.2 to 2.2 s for the first bytes of an object that was new.
This rig's edge fetches each from the origin over the same lossy 100 ms, and nginx looks at a locked object only twice a second. No fetching by the page can cure that.
A start from further back would, at the cost of delay: in the simulator, 0.4 s more took the 90th percentile from 2.1 s to 2.5.

## What failed, and what was not built

- A throwaway `MediaSource`, to warm the browser's player up: 539, 731 and 495 ms at 30 ms, against 574, 681 and 469.
- The verifier has no large part to leave out. After gzip the assembler is 9 kB, the tracker's messages 7, and the rest 4 or less each.
- The script and the verifier inside the page would save about 0.1 s, by calculation. The page would be 150 kB that no cache keeps for over 3 s, even in a rush that gets no quick starts.
- Quick starts from a relay. It has no HTTP server, no certificate and no objects' keys.

## The other clients

With an edge, 100 ms and no loss, on a busy machine. Medians of seven, in ms.

| | 0.5 Mbit/s | 12 Mbit/s |
|---|---|---|
| `swarmcast watch`, to its first output | 826 | 873 |
| The library in a site's own page | 1,267 | 1,370 |

The library was the worse. It asked for the verifier only once it had a lease, so that came 0.3 s after the core and was never used. It now asks for that first if the link has an edge: 1,137 and 1,106 ms at 0.5 Mbit/s.
In the first of those runs the median visit then stood still for 0.4 s, and in the second for 0.07. The picture now starts before the next object exists, and can meet nginx's lock.

The hls.js loader was timed by `make compare-hls`, cut to four browsers for 20 s, at 5% loss and with one run each. Its median first picture took 1.44 s at 0.5 Mbit/s and 1.57 at 12, against 1.11 and 1.81 for hls.js alone.
At 12 Mbit/s the origin's cap was still 4, so peers supplied nothing.
