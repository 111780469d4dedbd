# 2559. A standby that began as a copy shared the first server's summary

**Found by** the fourth outside check. After a takeover the API had 54% of what was played. Entry 2353 had brought it in.

**The cause.** A folder's side was fixed when the folder was made, and was copied with it.

**The fix.** A folder that has counted nothing takes its server's present side, unless something has been counted there. A copy that is made in the middle of a match still shares the side, as known issue 2353 says.

**The tests** are `a_copy_of_a_folder_that_has_counted_nothing_takes_its_own_servers_side` and `seeded_standby_shares_the_firsts_summary.py`.
