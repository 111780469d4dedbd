# 254. An unreadable sector is damage like any other

**How it showed.** With a read error in the second of six segments, `export` saved 371 of 2,000 frames. With one in the newest, the origin would not start.

**The cause.** A segment was read in one call, and any error ended the command.

**The fix.** After an error the segment is read again in blocks of 4 kB, with zeros for those that fail. The reader finds zeros as damage and steps over them, and [a start leaves them alone](250-a-start-keeps-what-it-cannot-read.md). A file that we may not read is still an error, which now names it.

**What it cost.** Nothing on a sound disk.

**Tests.** `a_block_that_cannot_be_read_costs_no_other`, `a_segment_that_cannot_be_read_stops_neither_an_export_nor_a_start`, and `audit/cases/storage/export_stops_at_unreadable_sector.py`, which now saves 1,621 frames with the whole segment unreadable.
