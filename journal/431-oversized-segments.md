# 431. An advertiser could fill the origin's memory

**How it showed.** An advertiser answered each request with 32 kB of gzip that inflated to 32 MiB. Over four variants and 16 s, that took the origin to 1.3 and 1.7 GB, and put about 1 GB in its log.

**The cause.** There was one limit on a segment, whatever its variant's rate.

**The fix.** Each track has a token bucket. It fills at three times the variant's `BANDWIDTH`, and holds two target durations. A download stops when it has inflated to more than the bucket holds,
the segment is left to the CDN, and the dashboard says so. The bucket runs on the origin's clock, because the advertiser may choose its segments' durations too.

Some packagers state far too little, so a track may always bring 4 Mbit/s. A media playlist alone states nothing, and may bring 30 Mbit/s.
Under the same attack the origin now reached 39 MB, against 30 MB with honest advertisements (one run).

**The cost.** A stream that runs beyond those rates is not carried whole until its `BANDWIDTH` is corrected.

**The tests.** `a_segment_far_beyond_its_variants_rate_is_reported_and_left_to_the_cdn`, `many_short_entries_bring_no_more_than_a_few_long_ones`, and `audit/cases/media/hls_huge_ad_segments_fill_memory.py`.
