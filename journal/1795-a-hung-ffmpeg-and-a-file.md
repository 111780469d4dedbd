# 1795. A hung ffmpeg stopped a file for good

Found by the outside check of 0.5.0, ingest 9. Nothing played in the remaining 41 s.

**Cause.** Only the ffmpeg of a live input was watched.

**Fix.** One that reads a file is replaced after 6 s of silence, or 30 s before its first output. The origin's own standstills do not count. It never gives up for hangs, since the cause may be a disk that recovers.

**Test.** `an_ffmpeg_that_hangs_while_it_reads_a_file_is_given_up_on`, and `hung_ffmpeg_stops_a_file_for_good.py`.

**Cost.** A file that ffmpeg takes over 30 s to open is refused.
