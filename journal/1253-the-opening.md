# 1253. Playing the opening while the core loads

**The problem.** A page fetched its first video early ([188](188-head-start.md)), but showed none until 300 kB of core had come, had asked the time twice, and had whole objects to verify.

| Design | Judgement |
|---|---|
| WebCodecs onto a canvas, and then a change of player | 0.56 s in a prototype that verified nothing and had no sound. It needs a second way to keep old video off the screen, and a hand-over between decoders |
| Verify with WebCrypto | A second implementation of manifests, signed times and their Merkle paths |
| **A small module of the same Rust, feeding the same player** | 73 kB more for those who get a quick start. There is no hand-over that the element can see |

`Opening` is the viewer's own `ClockSync` and `Playout` around a parser of objects. The gateway turns the page's `time NONCE` into an ordinary request. The page asks four times, since a later answer must confirm the first ([749](749-a-newcomer-that-waits-for-input.md)).
If the core is slow, the module fetches on under the lease's token bucket.

**The hand-over.** A CMAF chunk may span generations, so the core's assembler must be exactly where the module's was. We did not serialise it. The core has the same code, and the worker repeats every call to that with its output muted.
After that both the opening and the viewer feed one `Screen`, which already dropped whatever was out of order.

## Our wrong guess

The module alone gained almost nothing without loss. The core had never been what the picture waited for. With 100 ms to every server, in ms:

| Step | With the module alone | In the end | What changed |
|---|---|---|---|
| The lease | 543 | 444 | The page asks in its WebSocket's address |
| The script | 640 | 494 | It gets the page's warm connection, in place of the core |
| The first video bytes | 755 | 651 | |
| mpegts.js | 825 | 697 | |
| The first generation verified | 1,096 | 802 | The first fetch is a range from the keyframe, which may be an object's last generation |
| **The picture** | **1,187** | **867** | |
| The core | 769 | 914 | |

The first column is from a busy machine and the second from an idle one, so about 30 ms of the gain is the machine's.

Medians of nine visits, with a crowd of 16 other browsers on the same machine:

| | 0.4, one run | Now, three runs | The longest still in a visit's first 3 s, median and worst |
|---|---|---|---|
| No loss | 1,343 | 1,067, 1,027, 1,038 | 113 to 126; 214. It was 142; 161 |
| 5% loss on every link | 2,868 | 1,883, 1,748, 1,496 | 151 to 296; 950. It was 160; 700 |

**What failed.** With six copies of its test at once, one page never played its opening. Its requests for the time had timers that were set together, and we think that they fired together and shared one answer. They now follow each other.

**What is left.** Two round trips for the page, two for the socket, and three for 35 kB in slow start are 0.7 s. Only a keyframe inside the page would beat that, and then the page could not be cached.
A paid broadcast has no opening, since a pass takes the core.
