# 2652. A segment that died with its origin held players up

**Found by** [the check of the promises](1662-two-faults-from-seed-18.md), and then by reading.

**The cause.** With a window, a dead segment stayed listed for hours. And a rendition counted as watched only while its segments were fetched from the origin that broadcasts. nginx takes them from the first origin's copy if that stands by, so the copy stopped every 15 s.

**The fix.** A request for a playlist counts as watching. The last segments of a run that the origin does not hold are marked `EXT-X-GAP`.

Answering them with no bytes was not built: a cache would keep that, though the other origin may return with the video.

**Tests.** `a_segment_of_the_window_that_died_with_its_origin_is_marked_as_a_gap`.
