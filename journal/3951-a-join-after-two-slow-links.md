# 3951. A join repeats more after two slow links

**Found by** the tenth outside check. It is **not fixed**, and came with a835e33f. Two encoders shared an uplink that slowed, and then the first origin died. The joined export had up to 120 pictures twice, where it had had up to 40. It also wrote the match's start to a needless second file.

**Cause, by reading.** `date_late_ends` dates only the ends of takes again. The standby's groups were as late, but it caught up, so they keep the dates of their arrival. No one lag then fits.

That commit stays, since without it one of the same recordings lost 6.6 s.

**Test.** `ingest/join_after_two_slow_links_repeats.py`, which is marked.
