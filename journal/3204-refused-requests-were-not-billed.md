# 3204. Refused requests were not billed

**Found by** our own reading (journal 2700). A CDN charges for a request that it refuses, but the bill left out those of an HLS player with a bad ticket.

**The cause.** nginx mirrors a request only after it has let it in.

**The fix.** The location that words a refusal now makes the report, with no file. If no origin answered, there is nobody to tell.

**The cost.** Strangers' refused requests are reported too, within the same limits.

**The test** is `hls/refused_requests_are_not_billed.py`.
