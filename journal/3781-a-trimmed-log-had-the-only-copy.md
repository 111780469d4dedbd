# 3781. A filling disk deleted the only copy of some HLS segments

**Found by** the ninth outside check. After a kill amid a backlog, 150 pictures were only in the log, which was trimmed when the disk filled. No release had this bug.

**The cause.** The run counted as covered by its saved input, though sent segments were still waiting in memory.

**The fix.** [They are saved at once](3780-a-kill-amid-a-backlog.md).

**Test.** `filling_disk_deletes_unsaved_hls_input.py`.
