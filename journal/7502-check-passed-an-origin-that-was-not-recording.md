# 7502. `check` passed an origin that was not recording

**Found by** the outside check of 0.7.0, operator 6. With a full disk, the origin warned of `not_recording`, and `check --strict` exited with 0.

**The cause.** `check` had its own list of faults, and `/status` passed on one warning of the fifty.

**The fix.** `/status` has the code of every warning in force, and `check` reports them, known to it or not. Under `serve` a stream's status has the server's too. The texts stay private, since they name files and hosts.

**The tests** are in `check/warnings.rs`, and `operator/check_passes_an_origin_that_is_not_recording.py`.

**The cost.** Anyone can read the codes, and so learn that a swarm is short of upload.
