# 425. Places lapsed while the encoder was away

**How it showed.** In a unit test, the encoder stopped for two minutes while the origin ran on. When it came back, the leases went to whoever asked first, the queue included.

**The cause.** No lease is renewed while there is no stream. So every lease ran out, and [its place](401-a-place-is-kept.md) lapsed 25 s later, though its holder was asking all the while.

**The fix.** While no rendition is live, a request that shows a place starts its 25 s again. The places of those who have left still lapse. It costs nothing that we know of.

**Test.** `a_place_is_kept_through_a_long_outage_of_the_encoder_for_those_who_wait`.
