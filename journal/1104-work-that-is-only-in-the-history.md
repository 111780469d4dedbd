# 1104. Work that is only in the history

These commits are ancestors of `main`, but none of their changes is in it. Take them with `git cherry-pick`.

| Commits | What | Why it is out |
|---|---|---|
| `b6188d7c`, `3e7106e7` | The edge as a permanent partner: longer objects and leases, an unlimited budget, and the bill. Its journal entries are 1190 to 1195, in the second commit. | Five tests fail. On a quarter of `league`, one seed, `quality` rose from 0.82 to 0.93 with none shed, but `offload` was 0.42, and `league-tight` reached only 0.56. `league-faults` fell to 0.81, before a fault in trackers was fixed. A tracker's share must learn of its leases of 120 s. |
| `adbb2527`, `dbd66586`, `b8bcccd8`, `008b2be8` | Tickets opened on the gateway's threads, no TLS tickets in a crowd, and a looser limit on a rush | It was finished too late to be tested with the rest. The storms of [1170](1170-a-thread-for-each-core.md) include it. |
| `0f819c10`, `75238583` | [A join in one request and one reply](1155-one-request-one-reply.md), and our handshake in the offer | The first gained nothing. The second cut 0.2 s from simulated joins, but two small swarms had an `on_time` of 0.80 and 0.86, which is not traced. |
