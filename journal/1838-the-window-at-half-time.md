# 1838. HLS refused its window while no video was coming

**Found by** the outside check of 0.5.0, reports 11, at half-time. The second found it at an origin that was restarted after the end.

**The cause.** A running origin leases only live renditions. And an index from the disk was not served until a new piece had come.

**The fix.** With nothing live, a newcomer is let in as for the replay. If the index is in doubt, the other origin is asked, or else [an edition](1833-editions.md) opens.

**Tests.** `hls_window_is_refused_at_half_time.py`, `restarted_origin_has_no_hls_replay.py`, `restart_at_half_time_keeps_the_window.py`.
