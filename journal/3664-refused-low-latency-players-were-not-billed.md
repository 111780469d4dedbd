# 3664. Refused low-latency players were not billed

**Found by** the eighth outside check. The bill left out requests for `/hls/stream.m3u8` that the edge refused.

**The cause.** nginx passed the origin's refusal straight on, so [journal 3204](3204-refused-requests-were-not-billed.md)'s report was never made.

**The fix.** nginx intercepts that refusal and reports it. That drops the body, so the origin repeats the words in a header.

**The cost.** Those reports count towards the same limits as the others.

**The test** is `hls/refused_joins_are_not_billed.py`.
