# 3201. A match was billed for replies to another's encoder

**Found by** the fourth outside check, and left by [journal 2704](2704-a-copy-on-anothers-bill.md). Beside a larger match that nobody watched, a small one was billed 155 to 164% of its own bytes.

**The cause.** We had suspected the copy's headers. But half of the excess was on the standby, which sends no video. Both servers acknowledge each encoder's packets, and the standby also pays for its calls for the copy. Those bytes left by no stream's socket, so they went to whichever match had viewers.

**The fix.** A handle on the cap can be earmarked for one stream. RTMP, SRT and the calls to the other origin use one. Such bytes go on that stream's bill, and are no part of what is shared out. The cap is divided as before.

The match is now billed 108%. The rest is the headers of the copy's replies, and the pair's own calls.

**The tests** are `what_is_sent_to_another_streams_encoder_is_not_a_streams_own` and `serve/a_match_is_billed_for_anothers_copy.py`.
