# 263. A standby tries its disk

**How it showed.** A standby whose disk had filled gave no warning and stayed ready, so `check` passed it. It would have stopped at its first write, just after taking over.

**The cause.** An origin that stands by writes nothing, and nothing looked at the free space.

**The fix.** Every 2 s a thread looks at the free space. Under 64 MB is a fault, unless the log can still reach `--retain`, where it makes its own room. While the origin stands by, that thread also writes and syncs a nameless file,
which finds a disk that is read-only, failing or hung. Any fault raises `disk_unfit`, and a standby with one is not ready, which fails `check`.
It does not delete old segments to make room, since only retention may remove what was confirmed.

**What it cost.** On a standby, one write of 4 kB and one sync every 2 s. An origin that cannot record still stops, as it must.

**Tests.** `a_standby_whose_disk_has_filled_is_not_ready`, and `audit/cases/storage/standby_with_a_full_disk_looks_well.py`.
