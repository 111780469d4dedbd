# 3950. A packager that passes its old numbers unseen

**Found by** the tenth outside check, in a reading of 3817's fix. It was [fixed later](4100-an-hls-segment-is-known-by-its-bytes.md). A packager with a window of five segments started again with the same names, and passed its old numbers during an outage of 13 s. The export lacked 300 pictures, 200 of which were still listed, and named no hole. One that had made only two segments lost 100, if the origin restarted too.

**Cause, by reading.** `Worker::has_restarted` compares a namesake's bytes only while the playlist begins at 0 or 1. In the second case, the restarted origin had dated the last segment afresh.

**Tried.** Three changes to how a restarted packager is known (71d56a98, 52dc8ae8 and 0299a839) mended their own cases, but the first two lost video elsewhere. A fourth was not risked before the release. The next to try is to compare the namesake's bytes after any outage.

**Test.** `recording/packager_that_passes_its_old_numbers_loses_segments.py`, which is marked.
