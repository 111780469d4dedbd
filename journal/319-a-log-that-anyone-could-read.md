# 319. A log that any local user could read

**How it showed.** Outside systemd the data folder had mode 0755 and the log 0644, so any user of the machine could read a paid stream.

**The fix.** At each start, a `log` folder that everyone can enter is closed to all but its owner. One that only a group can read is left as it is.

**What it costs.** `export` and `verify` must run as the origin's user, unless that folder is given to a group with mode 0750.

**Test.** `other_users_of_the_machine_cannot_read_the_log`, in `processes`.
