# 03: The origin's log

## The problem

A generation must be durable before any of it is sent, about seven times a second, for hours, on a disk that
may fill up or lose power. The log is only ever appended to, read from its end at a start, and read whole by
`verify` and `export`. Nothing looks a generation up.

Safety does not rest on it: an epoch's random nonce keeps numbers unique even on an empty disk. The log gives
the recording, the proof of what was sent, and the epoch to exceed when the clock has been set back.

## What a sync costs

Appending 37.7 kB and calling `fdatasync`, 500 times, on a busy virtual machine:

| Run | Median | 99th percentile | Worst |
|---|---|---|---|
| 1 | 2.9 ms | 9.3 ms | 10.9 ms |
| 2 | 2.9 ms | 8.8 ms | 10.9 ms |
| 3 | 2.9 ms | 10.9 ms | 10.9 ms |

That is small beside a generation's 150 ms, so every generation gets its own sync and nothing waits to be
batched. It is not small for the network thread: at a cap of 1 Gbit/s, 10 ms is a thousand packets. So the log
has a thread, and whatever piles up during one sync shares the next. With 256 generations waiting the origin
stops reading its input, and says so.

## Options

Only the first was built; the others were turned down on paper.

| Option | Verdict |
|---|---|
| Segment files of checksummed records | Chosen. Retention is deleting a file, and damage stays local |
| An embedded database (redb) | A tree for data that has no keys. One bad page could cost more than one record |
| A file for each generation | Two syncs each, and 24,000 files an hour |
| One ring file | Overwrites confirmed data in place, and takes its whole size at once |

## The rules, and why

- **Each start opens a new segment**, so it never writes into a sector that holds an earlier run's records.
- **Recovery cuts only what follows the last intact record.** Stopping at the first bad checksum, as many logs
  do, would throw away confirmed video for one flipped bit. The reader steps over damage, and `verify` reports it.
  Since [entry 250](250-a-start-keeps-what-it-cannot-read.md) it leaves damage at the end too.
- **A record's length is stored twice**, the second time inverted. Otherwise a flipped length would look like a
  torn write, which `verify` rightly forgives.
- **One failed write or sync is final.** Linux may drop the dirty pages and let the next sync succeed.
- **Retention is in bytes**, because the disk is what runs out. Room is made before a segment is begun, and the
  newest segment is never deleted.
- **The lock is `flock`**, which the kernel releases however the process ends.

## How it is tested

The log touches files through eight operations. The tests put a model behind them that knows which bytes and
names are durable. They fail each operation of a run in turn, then keep, lose, tear, zero or hole what was not
synced, and do all that again to the next run, recovery included. Others tear the last record at every byte and
flip every bit. With real processes, the origin is killed, and made to outgrow a limit on file size.

To learn whether those tests could fail, I removed eight safeguards one at a time. I expected eight failures
and got five. Two survivors were gaps, now closed: nothing cut the power straight after a recovery, and nothing
lowered the retention between runs. The third was a directory sync during recovery that turned out to guard
nothing, and is gone.

Not tested: a real power cut, and a disk that lies about syncing.
