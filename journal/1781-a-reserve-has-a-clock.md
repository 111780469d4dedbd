# 1781. An encoder in reserve went on air with old video

**Found by** the outside check of 0.5.0, ingest 1. 570 pictures played over 8 s old.

**The cause.** Dating began on air.

**The fix.** It begins at the first byte, and is handed on. A main encoder that lags by over 3 s displaces no prompt backup.

**The tests** are `ingest/encoders/tests.rs` and `main_encoder_returns_with_old_video.py`.
