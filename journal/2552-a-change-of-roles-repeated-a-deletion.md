# 2552. A change of roles deleted a restored recording again

**Found by** the fourth outside check. A standby that had missed a deletion, and was then made the first server, also never did it.

**The cause.** Entry 1758's receipts went by a server's present role.

**The fix.** Each server has its own receipt, in `deleted/`, and the shared list only counts them. A deletion is done if this server has a receipt, or both have been counted. A random id for each data folder was the other choice, but a standby that began as a copy of the first server would share it.

The fifth outside check then restored `streams.json` and `streams/` without the receipts, and lost the recording again. So what the list said of this side when the server started counts too.

**The tests** are `a_list_that_is_restored_without_the_receipts_repeats_no_deletion`, `a_recording_that_is_restored_is_not_deleted_again`, `a_standby_that_missed_a_deletion_does_it_as_the_first_server` and `change_of_roles_repeats_a_deletion.py`.
