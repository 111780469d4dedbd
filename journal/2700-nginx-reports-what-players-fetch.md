# 2700. nginx reports what HLS players fetch

**Found by** our own cases (journals 1601 and 1979). Live players were billed at 92% of nginx's bytes and 41% of its requests, and a free window at half-time as nothing. A mix of paused and rewinding players was billed at 159%.

**The cause.** A player was taken to fetch its rendition's rate for as long as it held a lease. Of the missing 8%, playlists were 3.4%. The last two segments, fetched after the video had stopped, were another 8%, which too high an allowance for MPEG-TS partly hid. So true sizes alone, which journal 1601 proposed, would not have been enough.

| Option | Against it |
|---|---|
| A better estimate | No server knows who has paused, gone back, or takes a long playlist without gzip. |
| Ask about every request | Ten times the questions, and each player waits for the origin. |
| nginx's log, by syslog | It is UDP in the clear. If that is blocked the bill is nothing, and both origins would hear each line. |
| `post_action`, which knows the bytes sent | It is not documented. |
| **`mirror` names each file, and the origin knows its length** | A request that is cut short, or is for a range, is billed whole. |

Only the last was built. A report goes to one origin, as a question does. At first a passive one took it too. The fourth outside check found that 4 to 15% low, since it did not know the lengths: `passive_origin_bills_players_too_little.py`. A lease is not billed if its question says that nginx reports.
A segment that nginx has from another run is made from the log once, to be measured.

A mirror holds up the next request on its connection. So it goes to nginx's own loopback port, which answers at once and mirrors it again.
We first had `limit_req` delay that second mirror, to smooth bursts. nginx never wakes a delayed mirror, so connections leaked until players were dropped. Nothing is delayed now. What is over the rate is sampled.

| Case, in `audit/cases/hls` | Before | After |
|---|---|---|
| `live_players_bill_is_low.py` | 92% | 100.0% |
| `free_window_at_half_time_is_not_billed.py` | under 90% | 100% |
| `bill_guesses_what_players_fetch.py` | 158.8%, and 28.7% of requests | 99.9%, and 99.4% |
| `bill_of_a_busy_edge.py`: 51,000 requests, sampled, with the origin paused half way | not run | 100.5% |

**The cost.** An origin answers up to 200 more small requests a second, and one for every 256 beyond 1,700, even with trackers. By calculation the sample's error is worst at 200 requests a second: about 1% after ten minutes.

**What stays.** Behind a CDN or Varnish, live players are still estimated. A refused player's requests for playlists are not reported.

`make paired` passed all 54 comparisons, with the same figures overall.
