# Where a tab's processor time goes

A tab cost about half as much again as p2p-media-loader's, and we wanted to match it. We guessed at our WebAssembly: the
cipher, the decoder, the copies. **We did not match it, and it is not our code.**

## By thread

`make tab-cost`: sixteen Chromiums on lossy home links, 25 s of a settled swarm, on a virtual machine of 32 cores that ran nothing else.
Cores for each tab, as the median of three runs made by turns. Decoding and drawing are in software.

| | Swarmcast | p2p-media-loader |
|---|---|---|
| WebRTC's thread: SCTP and DTLS | 0.146 | 0.053 |
| The network process, and messages to and from it | 0.214 | 0.104 |
| The page's thread | 0.124 | 0.038 |
| Decoding, drawing and the rest | about 0.17 | about 0.16 |
| All, in each run | 0.57, 0.70, 0.65 | 0.33, 0.51, 0.36 |
| Video packets sent to peers each second | 247 | 98 |

A profile of one page's thread found it busy 9% of the time. Of that, 4.5 points were the browser's own dispatch and `send`, 1 was
decoding, 0.4 the cipher and 0.5 garbage collection. So all our script and WebAssembly is about a tenth of the tab.

The rest is the browser's price for a packet and its SACK, each of which wakes three or four threads. Both players pay it: about
0.55 ms of WebRTC's thread for each video packet. The rival is cheaper because most of its video comes over TCP from an origin with no cap.

## What we tried

Variants took turns every 3 s in one swarm of eight, five times each, on a busy machine. The noise is not much less than the differences.

| | All | The page's thread |
|---|---|---|
| As it was | 0.412 | 0.094 |
| The control bar is not rewritten twice a second | 0.393 | 0.085 |
| Datagrams and timers wait for a tick of 8 ms | 0.397 | 0.092 |
| 16 ms | 0.377 | 0.081 |
| 32 ms | 0.373 | 0.074 |

The bar is now written only when it changes. Ticks save a tenth at most, since the browser still handles each packet as it comes. They
add half a tick at every hop, and blur the times that congestion control reads, so we left them out.

[Fuller packets](142-a-tabs-bytes.md) cut video packets by 3%. The processor did not show it: 0.59, 0.67 and 0.67 before, against the three above.

Only fewer packets would close the gap, and a data channel's size and acknowledgements are the browser's. An [edge](102-when-to-fetch.md)
is the way to buy that, at the rival's price.
