# 1867. A join dropped the standby's run of release 0.4

**Found by** the outside check of 0.5.0, recording 7. It lost 200 of that run's 250 pictures.

**The cause.** Release 0.4 dates a run too late after a takeover. It was moved before its own folder's input only, and so passed for a copy of the other's.

**The fix.** It is moved before both, and no logged run is dropped for its date.

**Tests.** The seeded model in `recording/join/model.rs`, `join_drops_the_standbys_run_of_release_0_4.py`.
