# 2901. Room that was kept free was billed

**Found by** the fourth outside check. With viewers on HTTP, or an edge to feed, the bill had 131 to 164% of what left the origin. The status line, the offload and `sent_bytes_total` had the same count.

**The cause.** The cap keeps room for whatever TCP may send again. So that the stream is paced to what is left, that room was added to the bytes sent.

**The fix.** It is counted apart. The stream is paced, and matches share the cap, by the same sum as before. Figures take only what was sent.

**The tests.** `core/origins_http_is_billed_too_high.py` reads 100% of the device's counter, where it read 132%. `room_that_is_kept_free_paces_a_stream_but_is_not_counted_as_sent` holds both counts.

**The cost.** A server that is full of viewers on HTTP now shows a rate well under its cap, which is the truth.
