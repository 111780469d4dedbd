# 206. Comparing loaders

`make compare-hls` gives hls.js alone, p2p-media-loader and our loader the same service, browsers and links, by turns. [The results](5351-results-up-to-0.6.md#beside-an-hls-service) have the figures.

## Choices made before the runs

- **Links** are those of `make compare`: uplinks of 0.5 to 20 Mbit/s, 5% loss, and round trips up to 100 ms.
- **Churn is 30% a minute,** as in the third promise. `make compare` replaces 75% a minute. A newcomer's first three segments come from the CDN whatever the loader does, and at that rate they alone are about a quarter of all bytes.
- **All servers count:** the web site, the CDN with what our origin pulls from it, and the origin or tracker, in IP bytes.
- **The origin's cap is 4 Mbit/s,** just under two streams. With 16 viewers each stream of cap is 6% of the total.
- **p2p-media-loader gets 14 s of delay,** and fetches from the CDN only what is within 4 s. By default it would fetch everything within 15 s, which is all. It cannot share parts, so on that workload it plays whole segments.

## The swarm mattered more than the loader

The first trials had six viewers, on a busy machine, when links between browsers were still data channels.

| Links | Cap | Length | From the swarm, MB | From the CDN, MB |
|---|---|---|---|---|
| Data channels | 4 Mbit/s | 40 s | 7.5 | 78.7 |
| Data channels | 8 Mbit/s | 35 s | 16.8 | 53.5 |
| RTP | 4 Mbit/s | 40 s | 39.6 | 40.6 |

The guess was that the loader gave up too soon. A trace of its decisions showed instead that most viewers went round between the queue and parents who could not feed them, and were never given a generation.
None of them stalled, which was the first real evidence for the fallback.

## The runs

With 16 browsers, servers sent 36%, 27% and 26% of what they did for hls.js alone on 4 s segments, and 42%, 26% and 25% on parts, with no stall in any.
The goal was a third, so the first run of each missed it. Running both workloads at once saved half an hour, and probably caused that: 32 browsers in swarms overloaded the machine while its host was busy too.

Before the runs we expected about 31%: 14 for newcomers, 11 for the origin and 6 for its own copy. The origin turned out to use three quarters of its cap.

p2p-media-loader's settings were tried on neither workload beforehand. That was a mistake, since it stalled on the low-latency stream, and that column says nothing of what it could do there.
