# 1758. A recording that came back with the whole data folder was deleted again

**Found by** the third outside check.

**The cause.** Entry 1751's receipt was in the folder that was replaced.

**The fix.** The receipt is in the shared list, one for each server.

**The cost.** A server that returns on an older disk keeps a recording that it had deleted, and warns of it.

**The tests** are `a_recording_that_is_restored_is_not_deleted_again` and `restored_data_folder_is_deleted_again.py`.
