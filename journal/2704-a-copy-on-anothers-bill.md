# 2704. A match was billed for the standby's copy of another

**Found by** the fourth outside check. A match with no viewers was billed 0.1 MB, though 2.8 MB of it had gone to the standby. The match beside it was billed for those.

**The cause.** Replies to the other origin were not counted by stream, so they were shared out with all other HTTP.

**The fix.** Each stream counts them, as it does [old video](2352-old-video-on-the-bill.md). They are not counted as played.

**What stays.** The unwatched match now has its 2.95 MB. But the other is still billed 155 to 164% of its own, down from 231%. [Journal 3201](3201-replies-to-anothers-encoder.md) has the cause.

**The test** is `serve/a_match_is_billed_for_anothers_copy.py`.
