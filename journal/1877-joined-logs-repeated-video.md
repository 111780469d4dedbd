# 1877. Joined logs repeated what parted origins both sent

**Found by** the outside check of 0.5.0, in its review of the code. 350 pictures came again after the match's end.

**The cause.** `export` put runs in the order of their epochs, as if one origin broadcast at a time.

**The fix.** A join takes the log's groups from [the storyline](1820-one-storyline.md), and says how much it left out. The storyline cannot see into a stream of HLS segments, so those groups are told apart by their pictures and timestamps.

**The cost.** Where two runs' lag is unknown, a join skips what is in doubt, as a replay does.

**Tests.** `what_two_parted_origins_both_broadcast_from_a_file_is_exported_once`, `joined_logs_repeat_video_after_the_end.py`.
