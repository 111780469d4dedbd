# 1749. A withdrawal that the server cannot read

**Found by** the outside check of 0.5.0, access 9 and operator 6. Under root's umask of 027, `--withdraw` succeeded, the tracker stayed, and the server could not restart.

**Cause.** The file was root's, with mode 640, and the service has a user of its own.

**Fix.** The command gives the file mode 644. A key's id is no secret.

**Test.** `a_withdrawal_can_be_read_by_the_servers_user_and_a_mistyped_id_is_pointed_out`, `withdrawal_by_root_is_confirmed_and_unread.py` and `withdrawal_under_a_strict_umask_fails_and_bars_a_restart.py`.

The same check saw that a mistyped id is accepted in silence. No server knows every key that has been made, so new ids are multiples of 251, and any other gets a warning. It cannot be refused, since release 0.5 drew ids freely.
