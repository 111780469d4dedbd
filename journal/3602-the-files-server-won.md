# 3602. The file's server won over the command line's

**Found by** the ninth outside check. `stream remove derby --delete-recording --data test --config FILE` deleted the recording of the server that the file named.

**Cause.** `data` and `server` are two ways to name a server, but only the same key on the command line displaced the file's.

**Fix.** `--data` displaces the file's `server`, and its token with it. That costs nothing.

**Test.** `a_server_named_on_the_command_line_wins_over_the_files`. The finder's script, on two real servers, failed before and passes now.
