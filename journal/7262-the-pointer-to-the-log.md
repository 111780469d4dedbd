# 7262. The pointer to the log

**Found by** a tester's check of 43369e0f.

**How it showed.** Saved input was damaged in a looped slate. The export called 2.6 s "not recorded", though the log had it, and no longer pointed to `--rendition 0` as 0.7.0 did.

**Cause.** The pointer was dropped in the belief that the export has all that the log has. But a logged group whose pictures come again elsewhere passes for one that is written.

**Fix.** The pointer stays while the first file has a hole. It may then be given where the log lacks that video too.

**Still open.** The hole is not filled, so `damage_in_repeated_video_is_misjudged.py` still fails (known issue 7262). In three runs of it, each of the five exports of the loop that had a hole gave the pointer.

**Test.** `an_export_points_to_the_log_for_as_long_as_it_has_a_hole`.
