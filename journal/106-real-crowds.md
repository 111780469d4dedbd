# What 150 real browsers found

[The results](1005-real-results-of-0.1-and-0.2.md) have the figures. Once real tabs were playing, most matched the forecast closely: 14 parents each in both, and a median
lag of 0.76 s against 0.71. The gaps were four things that the simulator does not have.

## Calls had lost their IPv6 address

Symmetric tabs with IPv6 were forecast 0.978 and got **0.039**. Most never opened a channel. A tab stopped gathering at its first public address if it had seen
only one interface. That was sound while every interface was announced first. But a connection made ahead of need ([entry 97](97-first-picture.md))
announces each interface together with its public address, so every offer from one was IPv4 only. Answers had both.

Our test of this very case passed throughout, since on its links the tracker answered before any spare was ready. The new one delays the tracker.
A tab now waits for the end of gathering, for the other address, or for 100 ms. That group got 0.822 with scarce uplinks, and 0.979 with measured ones.

## A thin uplink has two states

Thirteen tabs, all with under 600 kbit/s, lost 2.9% of everybody's frames mid-stream, where the forecast had none. Some had 20 parents and no picture for a minute.

**Wrong guess:** that acknowledgements cost more than the model's 75 bytes a packet. At 105 the simulator still lost nothing. So we captured on their routers:

| A thin tab's uplink | Packets a second | kbit/s | Of which requests and reports, a second |
|---|---|---|---|
| Keeping up | 310 to 370 | 210 to 280 | about 30 |
| Behind | 640 to 660 | 550 to 575, on a line of 530 to 570 | 150 or so, of 160 to 190 bytes |

A tab that is behind has spent every connection's allowance for pulls, and so asked for each packet as it fell due. That fills the uplink. Acknowledgements
then queue, every parent's window slows, and it stays behind. In the model an acknowledgement never waits in the receiver's queue.

A spent allowance now refills to a window before it is used. Frames lost mid-stream fell from 2.9% to 1.3%, in one run each. The simulator sees no difference
beyond its noise. It was not cured: four tabs with 300 to 540 kbit/s still lost a fifth to three quarters of the match mid-stream.

So we put that queue in the model (`sctp_acks`), which then showed the collapse too. The remedy is the usual one for congestion collapse, a budget. A tab whose uplink is under 0.35 of the bitrate
charges acknowledgements and reports to 60% of it, and while that is spent its pulls wait for the routine reports. Simulated tabs with 300 to 380 kbit/s, in `thin-tabs.toml`:

| | Seeds | `on_time` | Its worst | `served` |
|---|---|---|---|---|
| No budget | 12 | 0.830 | 0.502 | 0.68 |
| **60% of the uplink** | 12 | 1.000 | 1.000 | 0.92 |
| 85% | 3 | 0.994 | 0.983 | 0.87 |
| 60%, and fewer handshakes while it is spent | 6 | 0.998 | 0.994 | 0.89 |

Real Chromiums with about 370 kbit/s, cut off for 3 s, were served 0.53 and 0.26 without it, and 0.64, 0.83 and 0.87 with it. The first run of each was in a smaller swarm.

## A tab that wakes shows what it had in hand

After a freeze, the page could be painted before the timer that covers an old picture had run: 15 to 23 wakes of 32. It now checks in the frame's own callback.
One tab in the storm played 20 s old video for a second and a half. Its page took the picture for 3 s old, as it would if frozen between the core's
reading of the clock and its own, so the page now goes by the core's.

One or two wakes of 32 were still counted. We think that the freeze struck inside the rig's own reading, which was dated when it ended and is now dated when it begins; we
have not run that at full size. What the browser's compositor shows before the page runs at all, no page can see or stop.

## The queue, and a change that we did not keep

With scarce uplinks, most of what is lost is the wait to be admitted: 1 to 2% in the forecast, and 4 to 5% in fact. That audience barely fits, so a few per cent of
upload decide whether the weakest wait for 40 s. We did not find which few per cent.

Admission holds back a safety margin, and also the upload of tabs that have only just come. Since the second is itself a margin, we tried holding back only the greater (`ef61090`).

| Simulated | `served`, both / the greater | `on_time`, both / the greater |
|---|---|---|
| `rig-tabs`, seeds 1 to 3 | 0.981, 0.963, 0.984 / 0.994, 0.977, 0.993 | 1.000 / 1.000 |
| 135 tabs, 36 of them uploading nothing, mean of six seeds | 0.640 / 0.691 | 0.999 / 0.999 |
| 90 tabs short of upload, with a real match's busy passages | 0.671 / 0.702 | 0.982 / **0.955** |
| 90 others, likewise | 0.684 / 0.703 | 0.966 / **0.925** |

It would have met the goal in the forecast, by letting in people at the cost of those watching. We took it out. The same runs showed that small swarms
of tabs that are short of upload missed the 99% promise already.

## The first picture

With measured uplinks, the medians from asking were:

| s | Admitted | Connected | Receiving | Playing | On the screen |
|---|---|---|---|---|---|
| Real | 1.16 | 1.85 | 2.46 | 2.84 | 3.01 |
| Forecast | 0.52 | 1.06 | 1.39 | 1.69 | |

Half of the gap is there at admission, and most of that is the page: its script was running after 0.52 s. Those who had it in their cache took 2.5 s in all.
