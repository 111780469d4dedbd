# 4250. The edge's bill is its log

**The problem.** The bill promised to be within 3% of nginx's log, and three known issues said that it was not: 8% low behind a CDN, over 3% out by chance on a busy edge, and once 5.5% high after two faults.
[Sampled reports](2700-nginx-reports-what-players-fetch.md) and viewers' word can only approach a figure that nginx writes down anyway. The tests already took that log for the truth.

| Option | Against it |
|---|---|
| Report every request to an origin | Load on the origin that grows with the audience, and still no length for a cut response |
| Ship the log by syslog | Journal 2700: it is UDP in the clear |
| **`report --edge-log`, and call all else an estimate** | The operator must fetch the logs, and the live figure for HLS is rougher |

| Case | 0.6.0 | From the log | The estimate now |
|---|---|---|---|
| Six live HLS players | 100.0% | Exact | 90.8% |
| Paused, rewinding and `HEAD` players, across a restart | 99.9% | Exact | Not measured |
| A replay's players | Not measured | Not measured | 82% of the segments' bytes, at 300 kbit/s |

The first column is from journal 2700. An origin is spared up to 200 reports a second, and no longer makes a segment only to measure it.

## Which lines are a match's

One nginx serves match after match, so its log is no one bill's.

| Option | Judgement |
|---|---|
| Count every line | Last week's match is then billed again, by default. |
| Log an id of the server | Not built. One folder and key can have many bills, and 0.6's logs have no id. |
| **Under `serve` the path, which has the stream's id. Otherwise the time for which the bill's origins ran.** | Two matches of `origin` that are under a minute apart share some lines. |

A first version added the stream to `log_format`, for requests that nginx rewrites. Anything that reads or edits that line would have broken, our own rig first. The rewrites now keep the stream's path.

## Logs as they are found

- A copy is known by its lines, and not its name: what a file has in common with the start of another counts once. That covers a file named twice, a copy made earlier, and `.1` beside `.1.gz`.
- After a crash or a full disk, nginx goes on in the middle of a line. So a line is searched for every request in it.
- nginx logs a path decoded, so a stranger's refused path could spell such a line. Nothing is read after a refusal.
- A cut archive, or a log of another format, stops the report, since its total would look right.

## Short visits

Apps that left after 12 s made the estimate 126% of nginx's bytes. There were two causes, and we took the first for the whole until we tried SIGKILL.

- A viewer said goodbye to its peers as it stopped, and never to its tracker. It now gives the lease back, with its count. An app with no UDP waits up to 0.5 s for its WebSocket to write that.
- The holder of a lease that lapsed was taken to have left half way to its end. But it would have renewed up to 5 s before that, or 10 s in a crowd. It is now half way to when its renewal was due.

| Visits | 0.6.0 | Giving back | And the due time |
|---|---|---|---|
| 12 s, ended by SIGTERM | 126% | 102.9%, 100.3% and 100.2% | Not run |
| 12 s, ended by SIGKILL | Not run | 128% | 101.2% |
| 3 to 13 s, ended by SIGKILL | Not run | Not run | 97.7% |

Each figure is one run. The first two of the middle column did not yet wait for a WebSocket that had to open again. Half way is right only on average, so killed visits that all have one length can still be out.
