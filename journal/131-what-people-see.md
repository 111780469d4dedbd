# 131: What people see

## The problem

The dashboard counted video as played when it was handed to the player. When an encoder's return froze every tab ([entry 73](73-an-encoder-returns.md)), it
went on saying 100%. It also knew nothing of those who never got a picture, and [many liars could bend it](60-dashboard.md).

A better figure must cost the origin next to nothing in a storm of tabs. Opening a WebSocket costs it 5.5 kB, and most tabs
[close theirs](96-one-websocket.md) a few seconds after joining.

## Who reports

Only the last was built. The others fail on paper.

| Option | Against |
|---|---|
| Every tab sends a beacon each minute | 400,000 handshakes a minute are 290 Mbit/s. |
| The tracker's panel of tabs | Its seats go to whoever comes first, so liars can take them. A slow start has left before its outcome is known. |
| Whoever happens to call | Those in trouble call most, and healthy tabs not at all. |
| The 512 prefixes with the lowest hashes | A place that falls vacant goes to the next caller, who is likely to be new or in trouble. |
| The prefixes whose hash is under a threshold, which halves when there are too many | The sample's size wanders between 256 and 512. |

The hash is keyed, and the choice is made at a viewer's first message, before anything is known of how it will fare. Within a prefix, the viewer with the lowest
hash is followed. A tab in the sample is simply never told to stop announcing, so it opens no connection for this. The report is
13 bytes on messages that are sent anyway, and no reply grows.

The price of one vote a prefix is that a carrier's NAT counts as one home. Weighting by viewers would let one machine with many ports speak for the audience.

## What is reported

Running totals and not differences, so a lost or repeated report does no harm, and a viewer with two subscriptions need not choose which carries it. The origin
counts a prefix's frozen time no faster than time passes. Otherwise a liar could stay silent for a minute, and then weigh sixty times as much for a second.

The page counts frames, because a video element's clock runs on with the sound. A hidden page decodes none, and there the clock is used.

## Measured

Two real tabs and a native viewer, three runs. The truth is read from the frames on the screen.

| | Reported | On the screen |
|---|---|---|
| First picture, mean | 1.55, 1.9, 1.65 s | 1.42, 1.72, 1.44 s |
| Age of the picture | 1.1, 1.3, 1.1 s | 1.35, 1.57, 1.28 s |

The first errs late by the 100 ms between looks, and the second leaves out the time before a generation is dated. With one tab's video element stopped, the dashboard
warned after 6 to 7 s, and a real Prometheus fired after 17 s. "On time" stayed at 100%.

In a simulated swarm of 400 with a queue, the sample gave 290 playing, 107 queued and 111 failed starts, against a truth of 290, 109 and 113. With two separate
trackers, failures are known up to 15 s late. Ten prefixes of 200, with fifty ports each and 200 lies a second, never moved the frozen share over 5%.

The cost, with 2,000 tabs joining a 25 Mbit/s origin in 35 s, on one seed, is lost in the noise:

| | `served` | Join, median | Origin's peak, of its cap |
|---|---|---|---|
| No sample | 0.875 | 6.6 s | 0.951 |
| 512 prefixes | 0.886 | 6.3 s | 0.952 |

At worst it is 512 more sockets, each with a reply of about 175 bytes every 2 to 15 s.

## What it turned up

The 13 bytes tipped a test of tabs with 100 kbit/s of upload, which on twelve seeds missed its mark six times. Such a tab dials fifteen parents, finds the stream too
heavy, and steps down. The channels that it had given up went on opening, and kept the new ones waiting. Now a call is hung up when its dial stops. Over those seeds `served`
went from 0.76 to 0.82 and `on_time` from 0.954 to 0.981, with two seeds still under 0.95.
In the storm above it made no difference to `served` (0.900 without and 0.901 with, three seeds), though one seed's worst ten seconds fell from 1.000 to 0.968, for a reason not found.
