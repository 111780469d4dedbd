# 1783. A paused UDP encoder's backlog played as live

**Found by** the outside check of 0.5.0, ingest 3. 150 pictures played up to 13 s old.

**The cause.** Silence ended the session, and its clock.

**The fix.** The session lasts if the same sender's timestamps go on from where they stopped.

**The tests** are `ingest/udp.rs` and `paused_udp_encoder_plays_old_video.py`.
