# 3783. A failed first fetch after a restart splits an HLS input

**Found by** the ninth outside check. It is **not fixed**, and no fix has been tried. The sound was out for 8 s, the origin was killed, and its first fetch afterwards was refused. The export lacked 8 s of sound, and did not say so. With low latency it lacked 26 pictures.

**The cause,** from the code. The session's first label is that of the missing newest entry, which is far ahead, so `SavedObjects::resume` begins a new take. That drops sound before its first keyframe, and cannot finish the earlier take's segment or clear its missing entries.

**Test.** `failed_first_fetch_splits_hls_input.py`, which is expected to fail.
