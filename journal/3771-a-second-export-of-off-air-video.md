# 3771. A second export of two live folders failed

Found by the ninth outside check. It said that the old off-air file held video that the new one lacked. Also, `--raw` left off-air video out without a word.

**Cause.** One file took the first folder's video and then the second's. Once the first had grown, the new file did not begin with the old.

**Fix.** Each folder has files of its own. `--raw` says how to get that video.

**Test.** `second_export_fails_on_its_off_air_file.py`.
