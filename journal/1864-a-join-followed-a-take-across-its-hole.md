# 1864. A join dropped what the standby broadcast

**Found by** the outside check of 0.5.0, recording 6. The first encoder's source stopped for 20 s while its pipe stayed open, and the join lacked those 20 s.

**The cause.** A take was taken to be whole for as long as its connection lasted.

**The fix.** A group ends where nothing came for over a second, if its timestamps jump there or the video never makes up the delay. The other folder fills that hole.

The join's bugs were separate slips, so the model draws faults, clocks, encoders and rehearsals for two folders, and names them in either order.

**Tests.** The seeded model in `recording/join/model.rs`, `join_drops_what_the_standby_broadcast.py`.
