# 1784. A measured lag outlived its encoder

**Found by** the outside check of 0.5.0, ingest 6. A takeover repeated 82 pictures.

**The cause.** Sizes were never forgotten, and it took three keyframes to notice another encoder.

**The fix.** A new source resets both. A takeover soon after one may skip 8 s. With the next change to the core, the paired comparison passed 53 of 53, with no difference in all.

**The tests** are `hostile/failover_sources.rs` and `takeover_goes_by_the_last_encoders_lag.py`.
