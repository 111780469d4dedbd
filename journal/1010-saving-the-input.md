# 1010. Saving the input as it came

In 0.4 the only recording was the log of what was sent. Whatever did not reach viewers was not recorded either:

| Case, in `audit/cases/media` | 0.4.0 | Now |
|---|---|---|
| `ladder_records_only_what_ffmpeg_gave`: ffmpeg is killed, or held for 6 s | 708 and 640 of 750 pictures | 750 of 750 pictures, and all 1,408 frames of sound, in both |
| `standby_records_nothing`: the origin is killed half way | 358 of 750 in the origin, and 350 in the standby | 750 in the standby, and 750 from the two folders |
| Half an hour of sound before a ladder's fifth slide | 759 of 90,000 frames, with hand-made packets ([971](971-two-limits-of-slide-shows.md)) | All 90,000, with a real ffmpeg |

Each is one run. Saving the input cures all three by itself.

## Options

- **Have the standby sign and log too, and let sound go round ffmpeg.** That mends two cases and leaves the class. Not built.
- **Save demuxed frames.** The recording would then depend on the parsers that were the cause of half these bugs, and a later release could not read it better. Not built.
- **Save the bytes, with their arrival times.** Chosen. It reuses the log's segments, framing, recovery and end notes, so the model of a failing disk in `crash_tests.rs` covers it too.

Raw FLV and MP4 cannot be read without their first bytes, which damage or `--retain` may take. So their headers are repeated every 64 KiB, and for FLV at a tag's boundary.

A file that the origin plays is not copied, since it is on disk as it came. Nor is an HLS input, whose log already has each segment unchanged.

## Never in the broadcast's way

The input's thread copies each read into a queue, and another thread writes it every 20 ms and syncs every 500 ms. With that thread's sync held for 20 s, a viewer played on and nothing was lost.
Once 128 MB are waiting, further input goes unsaved, loudly. Blocking there would let a second copy of the video stop the broadcast.

A pipe that is written with no pacing can outrun any disk, and would lose video by that rule. So a pipe waits if it has delivered over 250 Mbit/s of the time that we spent waiting for it. An encoder never waits.

907 MB were piped in with no pacing, to a disk in memory, three times each in turn. The machine was overloaded, and 0.4.0 was a release build while this was a development build, so only processor time says much:

| Processor seconds | 0.4.0 | Now |
|---|---|---|
| The origin | 11.0, 14.3, 11.9 | 17.3, 15.6, 15.1 |
| `export` | 2.6, 14.6, 2.6 | 0.9, 1.2, 1.0 |

That is 20 minutes at 6 Mbit/s, so saving costs at most 0.5% of a core in real time. An export is cheaper because the input has no signatures to check.

## What went wrong on the way

- An origin that was killed in its first half second was exported twice, once from each copy. The note that ties a run's log to its input was written only at the next sync. It is now written as soon as a run begins, which leaves a window of about one sync.
- The drill `stalled_disk` held up the first thread that it saw syncing, which could now be the wrong one. It now looks for the log's.
