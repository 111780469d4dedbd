# 826. The check with the CDN, when the CDN is slow or fails

Since [820](820-a-viewers-own-query.md), every viewer with a token in its query needs a range of each segment. That made four faults matter. They were found by reading, and shown with a stand-in for the CDN.

| Fault | Fix |
|---|---|
| An advertisement began as the segment did, and was shorter. The player got the segment cut to that length. | A range that reaches the object's end asks for one byte more. |
| With no ranges, the player waited until the CDN had time only for the missing bytes, and then needed the whole. | It leaves time for the whole. |
| So it did if the last bytes that the swarm had brought were padding. | The range begins before the padding. |
| One failed request, as in an outage, ended ranges for good, and with them all saving. | They are tried again after a minute, unless the CDN ignored the range. |

**The cost.** A CDN that refuses ranges, or their preflight, gets one failed request a minute from each viewer. One that has no ranges sends a little more.

**The tests** are the five from "a segment is not cut to the length" in `web/test/hls-loader.test.js`.

## Two tests that the check did not upset

`hls-features.test.js` stalled on crowded cores. It was run beside a copy whose viewers had no query, and so made no checks, on the same two to four cores of a busy machine.
In three rounds of two tests, one run stalled with checks, before it had made any, and five failed without. One that stalled had no ticket, and so used only the CDN.

The control of `hls_ad_takes_a_later_segments_name.py` failed in one of three runs. Its addresses have no query. The swarm had brought 4 MB, but each segment was whole just too late, and that CDN has no ranges.
Which way it goes depends on when the origin and the player poll. Its player now stays 8 s behind, and not 6. The advertisement still comes 16 s before its name is asked for.

## What cannot be done

An advertisement that has copied the compared bytes, at the same place and with the same length, passes. Its maker must know the segment before viewers play it, and be served by the broadcaster's host under the segment's path.
Choosing the place at random only lowers the odds, since it can copy most of the segment. Only fetching all of it proves that two are alike, and then the swarm saves nothing.
[So such a segment now comes from the CDN](921-another-query-is-other-video.md), unless the site vouches for its queries.
