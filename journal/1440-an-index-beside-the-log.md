# 1440. An index beside the log

**The problem.** To rewind, a server must find a keyframe by date in hours of log, and read it without delaying live video. The log is only records in a row, and a folder of 0.4 must work as it is.

| Design | Judgement |
|---|---|
| The recorder tells an index of each record | It shares a lock with the live path, and needs a second way in for earlier runs and ended matches |
| Search the segments by their first records | Enough for one seek, but a playlist for HLS needs every group |
| **A thread follows the files** | One way in for all three. `log.ends` already says how much is durable. It lags by up to 0.1 s, which nobody sees, since the last minutes come from a viewer's memory |

It reads 512 bytes of each record, and keeps 40. It checks a signature only if a manifest is not what would come next, so a flipped bit in a date cannot move the window.
A record's checksum is checked when it is served, and one that fails is forgotten. That costs the rest of its group.

## Our wrong guess

We took reading only the heads to be quick. It is, while they are cached. From starting an origin to its first lease, on a log of two hours at 2 Mbit/s (1.7 GB), on a busy machine:

| | Files cached | Not cached |
|---|---|---|
| One read for each record | 0.24, 0.19, 0.22 s | 5.0, 5.0, 4.5 s, and 275 MB read |
| A table of contents for each full segment | 0.10, 0.10, 0.11 s | 0.14, 0.14, 0.16 s, and 20 MB read |

Yesterday's match is the uncached case, and a ladder has several times the records. So each full segment now gets a table, beside the log and never in it. They take 0.5% as much disk.

## Retention

`--retain` trimmed the log to 128 MB before it deleted any saved input, which would have made `--rewind 3h` into 100 s at 10 Mbit/s. The log's share is now the window, up to the same 7/16 of the limit.
A disk that is really full still trims it, since the input is the only copy of something and the window is not.

**Not built:** making old video again from saved input. It would have to be signed anew, and for a ladder encoded anew.
