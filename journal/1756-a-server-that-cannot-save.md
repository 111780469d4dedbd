# 1756. A server with a full disk answered from a list that it knew to be old

**Found by** the third outside check. It sold tickets for a deleted match, 50 times of 50.

**The cause.** It dropped whatever it could not save.

**The fix.** What the other server sends is durable there, so it holds here from memory. The other is still told only of what is on this disk, so `on_standby` stays false.

**The tests** are `a_server_that_cannot_save_…` and `full_server_goes_on_with_its_old_list.py`.
