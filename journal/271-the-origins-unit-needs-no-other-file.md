# 271. The origin's unit needs no other file

**How it showed.** It was found by reading. The origin's unit loaded `/etc/swarmcast/swarmcast.toml` as a credential, though it never reads it. By systemd's manual, a unit fails to start if that file is missing.

**The cause.** The line was in the part that all three units share.

**The fix.** It is now in the units of the tracker and the relay alone. We did not run systemd.

**What it cost.** Nothing.

**Tests.** `a_unit_loads_a_credential_only_if_it_reads_it`.
