# 267. SIGHUP does not stop a server

**How it showed.** `kill -HUP`, which asks most servers to reload, killed the origin. systemd takes that for a clean exit, and would not start it again.

**The cause.** The signal was not handled.

**The fix.** An origin, a tracker or a relay that has no controlling terminal ignores it, since it follows its files anyway. With a terminal it still dies.
There the signal also kills the encoder that feeds its pipe, and an origin that lived on would take that for the end of the broadcast, and send every viewer away.

**What it cost.** Nothing.

**Tests.** `a_server_with_no_terminal_carries_on_after_sighup`, and `audit/cases/operations/sighup_leaves_the_unit_down.py`.
