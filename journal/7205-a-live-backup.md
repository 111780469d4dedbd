# 7205. A live backup

**Found by** the outside check of 0.7.0, recording 13. A backup of a running standby failed `verify`.

**Cause.** A `.ends` file says how long a segment is at least, so it must be copied first. The manual said so, but `copies` has `.ends` files within it, which a copy of that folder takes in any order.

**Fix.** The manual gives two commands, of which the second leaves those files out. `verify` cannot excuse it: such a backup is just like one that was cut off.

**Test.** `live_backup_of_copies_fails_verify.py` now runs the manual's own commands.
