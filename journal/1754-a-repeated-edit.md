# 1754. A repeated `PUT` undid the other server's changes

**Found by** the third outside check. Entry 1744 had brought it in.

**The cause.** A request that changed nothing at a lone server counted as setting every field. Every retry is such a request.

**The fix.** It does not count so if the newest word on the stream is that server's own, given while alone.
A lone server also no longer settles an old conflict in a field that the request leaves alone. That undid the other's new title, and failed `parted_servers_lose_nothing.py` now and then.

**The tests** are `an_old_conflict_does_not_let_…`, `no_value_that_was_confirmed_apart_gives_way_in_silence` and `repeated_edit_undoes_the_other_servers.py`.
