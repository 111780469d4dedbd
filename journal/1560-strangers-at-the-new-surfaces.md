# 1560. Strangers and bad input at the new surfaces

Someone who had written none of it tried `swarmcast serve`, separate trackers, RTMPS, HLS and rewind from outside. They ran as real processes in a network namespace, with callers in public prefixes.
The server had two paid matches and a free one, of 0.6 Mbit/s each, a cap of 200 Mbit/s, no edge and no standby. The opening was only [fuzzed](1561-fuzzing-for-release-05.md).

## Strangers could stop the recording

Connections left the process 128 file descriptors, which suits one stream. But a server's stream takes 2 when idle, and about 11 on air. The soft limit was raised only as far as the connections needed, so a high hard limit did not help.

With 102 streams and a limit of 2,048, we opened 2,200 WebSockets from 100 prefixes, and then started another match's encoder.

| | Descriptors open | The match on air | The new match, after 6 s |
|---|---|---|---|
| Before | 2,048 | Its recording stopped | It had failed |
| After | 1,789 | No warning | Its viewer had played 21 generations |

The API could do the same. With a limit of 1,024 it added 534 streams, the live matches stopped recording, and no further change could be saved.

| Option | Why, or why not |
|---|---|
| Raise the soft limit to the hard one | It does nothing where the hard limit binds, as at 20,000. |
| A larger fixed reserve | It takes connections from a server with one match, and some number of streams still exceeds it. |
| Refuse a connection whose descriptor has a high number | A displaced connection frees a low number, so the count creeps up. |
| **Reserve by the streams that there are** | Chosen. Ten times a second the server reserves 2 for each idle stream and 24 for each running one, and raises its soft limit by that. If it cannot, the port is full sooner. |

The API now adds no stream once the reserve is half of the hard limit. Connections that are already open are not closed when the reserve grows, so matches that start while the port is full share what is left of the 128.

## A withdrawal that did nothing

`tracker-key --withdraw` succeeded in two cases where the tracker stayed in the signed list: if `withdrawn-trackers` had a line that was no id, such as a comment, and if `--data` named one stream's folder. Both now fail, and say why.

## Files as people save them

We tried 10 to 36 forms of each file: line ends, blank lines, spaces, other scripts, and values of the wrong type. Config files, scenarios, `streams.json` and the API's bodies gave the clean file's result or were refused.
A `--ticket-issuer` file was refused for a blank line or a trailing space. No key, token or link file could have a byte-order mark, and an `api-token` that was not UTF-8 was silently replaced. The command now reads them through one function.

## What held

- A ticket opened only its own match or competition, by HLS and by rewind, on air and in the replay. It did not open a later match of the same name. A player's folder, a segment or an old object did not work under another match's path.
- A ticket of 5 s was refused after 6. A sixth address was refused, even with a forged `X-Forwarded-For`.
- Trackers' keys that were altered, expired, withdrawn or for another name were refused, also by a match that was added later. The viewers reported no skip.
- Bad bodies and names got a 400 or a 413 that named the cause. Markup in a title stayed text.
- In 20 s, three prefixes made 25,000 requests: false tickets and proofs, leases, and junk at the RTMPS port. The viewer reported no skip, and a new RTMPS encoder got on air.

## What is left

- Matches share one cap, so strangers on a free match can take room from buyers of a paid one. While three prefixes joined HLS without pause, 1 of 10 new HLS players was told `full`. When they took leases on old video too, so were 2 of 4 buyers, and 6 of 8 requests to rewind had to wait.
- `humantime` panics on a time of exactly 2^64 seconds, so the API answers a `valid` of that length with a 500. Nothing changes.
- Other users of the server's machine can read its own `link`, unless the data folder keeps them out. With it they can list the running streams.
