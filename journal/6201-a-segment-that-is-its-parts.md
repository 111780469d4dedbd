# 6201. A segment that is its parts

**The problem.** With low-latency HLS, [servers sent 23% more than with 0.6.0](5950-measuring-0.7.md): the CDN sent 135 to 141 MB in 120 s, and not 101 to 104.

**The wrong guess** was the loader, which had been rewritten in Rust. Read side by side, the two decide alike. The 36 MB are one copy of the stream, with its headers, and the rig counts all that the CDN sends, to the origin too.
[To save its input](4100-an-hls-segment-is-known-by-its-bytes.md), the origin downloaded each segment after its parts, only to learn that it was those. So the cost was one viewer's worth, however many watched.

| Option | Verdict |
|---|---|
| Trust the parts if their timestamps cover the segment | Not built. A part that is cut short by under 0.1 s would pass, and today its segment makes that good. |
| Download until one segment equals its parts, and then trust the packager | Not built, for the same reason. A bad answer is no habit of the packager's. |
| **Ask for the last 1,024 bytes that the segment should have, and one more** | **Chosen.** That shows its length and its ending, for one small request. Any other answer costs the download, as before. |

In `make compare-hls`'s `parts`, with two viewers for 50 s, the CDN sent 25.4 MB where it had sent 37.5. That is one run of each, on a busy machine.

It is tried only if every part came, and has timestamps that can be read. So segments that are encrypted whole are still downloaded twice, and so are those of a server that ignores ranges.
A part with the right length and readable timestamps, but other wrong bytes, is no longer made good by its segment. An ordinary segment has always been trusted so far.

**Tests.** On virtual time, `nor_is_it_downloaded_again` takes 20 downloads for ten segments in halves, where it took 29. `joined_parts_stand_for_a_segment_only_if_it_has_their_length_and_their_ending` has each answer that a server may give.
