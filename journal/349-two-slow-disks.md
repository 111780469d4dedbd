# Two slow disks

**How it showed.** With 0.7 s for each sync on both origins, the pair changed places at every new segment of the log, and lost 4.5 to 7 s in 100 s. A lone origin on that disk lost nothing.

**The cause.** A new segment takes three syncs in a row, which is more than the 1.75 s that an origin lets the other fall behind. Neither knew that its own disk was no better.

**The fix.** An origin remembers its own slowest write, and bears one and a half times that from the other. A write of over 3 s is a hang, and is not counted.
Saving one of the three syncs would not have been enough, since a frame also waits for the sync before.

**The cost.** The first takeover still happens, because a passive origin writes nothing. An origin whose disk was once slow takes over from an ailing partner up to 2.75 s later, until it is restarted.

**The tests** are the last in `crates/proto/tests/hostile/failover_progress.rs`, and `audit/cases/storage/slow_disks_flap.py`.
