# 1827. The HLS replay lacked what the log had

**Found by** the outside check of 0.5.0, hls 6 and its known bugs. One bad byte in `hls-index` cost 17.6 s, each restart the growing piece, and an early player had half a replay served for good.

**The cause.** The index was never compared with the log, and a playlist was kept whatever was copied since.

**The fix.** [The replay follows the log](1821-the-hls-replay-follows-the-log.md), and is refused while the copy is behind. A bad line is passed over.

**Tests.** `hls_replay_lacks_what_the_log_has.py`, `half_copied_replay_is_served_for_good.py`, `last_pictures_of_each_half_are_lost.py`.
