# 1095. Checking the recording, the dating and the ways in

**The problem.** The recording, dating by timestamps and RTMPS made new promises, P131 to P161, which only their authors' tests had tried.

**The choice.** Five of the seven runs in `check_promises/inputs.py` feed MPEG-TS from a pipe or a file, where RTMP would be more lifelike.
That is carried byte for byte, so every older check, and the forged records, apply to them too. `rtmps` finds each coded slice in the viewers' MP4 instead.
A second encoder is the second half of one video, with other noise and another bitrate.

These are of a development build, at a load of 55 to 140 on 32 cores.

| Run | 0.4.0 | Now |
|---|---|---|
| `recorded_match` | Not run | 2,400 of 2,400 frames, in either order, through two kills and a hung disk |
| `full_disk` | Not run | Viewers decoded everything outside a restart, and no only copy went |
| `late_encoder` | Played video 16.8 s old | 7.6 s at most, and all 2,650 frames recorded |
| `restarted_file` | Viewers went back 39 times | Never |
| `two_encoders` | Viewers repeated 1.6 to 3.7 s | No repeat, and a still of 8.6 s at most |
| `rtmps` | Not run | 1,000 of 1,000 frames recorded, and nothing legible on the wire |
| `unsafe_inputs` | Started with both | Refuses both |

**P12 is broken.** While the input lags, viewers report 0.30 s less than their true delay. That is the allowance that [1020](1020-dating-by-timestamps.md) adds to each date.

## What we got wrong

- We first judged the reported delay by plays over 4 s old, and it passed. Most of those were of prompt input, which viewers had yet to catch up with. It is now judged by the video that came late.
- Allowing 4 s for the second encoder's lag made the check blind to a forged delay. Its frames are now dated by when they were sent.
- A stall at 14 s left too few generations to forge on one seed, so it now comes at 18 s.
- `restarted_file` called P5 broken in three runs of five. The last frame was synced 4 to 8 ms before our schedule had made it, so the rig ignored that sync. Our schedule now begins 0.1 s sooner.
- We looked for the word "disk" in the forecast, which does not have it.

## Older runs

`deaf_log` took any mention of a disk for the warning that it is full, and a note on trimming now has one. `settings` had come to export only the saved input. Both are stricter again.
Its `--retain` had gone from 3 MB to 6 MB, for both folders. At 3 MB the limit holds too, at 2.79 MB.
