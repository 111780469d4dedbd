# 3816. A part that is never served is not taken from its segment

**Found by** the author of [3784](3784-refused-segments-are-not-tried-again.md). One part of a low-latency HLS input was refused for good, while its whole segment was served. The export lacked 39 pictures, up to the next keyframe. `export` and `verify` said so.

**The cause.** A backlog's entry is tried only at the address that it had when it was missed.

**It was [fixed later](4100-an-hls-segment-is-known-by-its-bytes.md).** No fix was built then, since neither of the two that were thought through is small.

| Way | Why not |
|---|---|
| Save the whole segment in the part's turn, and drop the later parts | A segment need not be its parts joined. Then `export` could use neither, and would lose more than it does now. |
| Cut the part out of the segment, between its neighbours | This is the safe one. The fetcher would need the segment's address from a later playlist, and the bytes of the next part that was served. |

**Test.** `refused_part_is_not_taken_from_its_segment.py`, which is marked.
