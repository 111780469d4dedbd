# 1600. The bill across a restart

Over two restarts, [the bill](1301-the-bill.md) had 96.0% of the requests in nginx's log, where P192 allows an error of 3%. Its bytes were within that, so we first looked for a kind of request that nobody counted.

We then compared `swarmcast report` with the log every 5 s, on seed 17. The bytes had been right only because two errors cancelled.

| Moment | Requests, before | MB, before | Requests, after | MB, after |
|---|---|---|---|---|
| 25 s | −233 | −30.8 | −56 | −8.8 |
| 41 s, as the origin is killed | +44 | +13.1 | −8 | −2.3 |
| 50 s | −299 | −23.6 | −28 | −4.7 |
| 71 s, as it is stopped | −16 | +10.7 | +14 | −2.4 |
| 80 s | −332 | −22.8 | −35 | −9.9 |
| The end, of about 3,200 requests and 400 MB | −136 | +7.9 | −14 | −4.6 |

| Fault | Fix |
|---|---|
| Between reports, a holder was taken to go on at its last rate. The rate had since fallen, and a restart made that estimate final. | It is taken to fetch the same *share* of what its rendition makes. |
| A new lease had no estimate until its first report. | One with a place starts at a share of one. |
| Nobody billed what was fetched between one run's last object and the next run's grant. Here 85 requests failed at the restarts. In a crowd, whose [leases carry over](1363-a-lease-outlives-its-run.md) for up to two minutes, it would be all of the video for that long. | The viewer tells the new run, in `unbilled_bytes` and `unbilled_requests`. That is believed once for each of the last run's places, and only as far as the place allowed. |
| Requests for a successor were not counted. | They are. |
| The file was saved every 5 s. | It is saved after each reading, which is once a second. |

We measured the five only together. The first two explain the rows at 25, 41 and 71 s, and the third and fourth the last row.

| Seed | Bytes | Requests |
|---|---|---|
| 17, before | 102.0% | 95.8% |
| 17 | 98.8% | 99.6% |
| 18 | 99.1% | 99.7% |
| 19 | 99.1% | 100.0% |

We did not build two other ways to close the gap. Saving each holder's last report would not help a standby, and is a large file for a large audience. Having the new run estimate the gap needs no new field, but it cannot know how often viewers retried.

## `swarmcast serve`

`swarmcast report` read its folders correctly, but the code had two faults:

- After a crash, a stream went on from the catalogue's copy of its totals, which is up to 15 s old, and wrote that over its bill. It now takes the later of the two.
- What a replay fetched after the match reached the dashboard, and never `bill.json`.

Both are shown by `serves_bill_falls_behind.py`. Before the fix, a crash took a bill of 428 kB back to 38.

## What is left

If a separate tracker dies, its holders go unbilled until they renew elsewhere. A fetch that times out is billed in full, though nginx may have sent nothing.
