# 1090. A second reading of the recording

Someone who had not written [the saved input](1010-saving-the-input.md) tried to make it lose video or give a wrong answer. Each figure is one run.

## A slate hid the clocks' difference

[A join](1012-joining-two-folders.md) trusted equal keyframes that were near in time above those that were far apart. A slate has equal keyframes at every distance, so it made any two clocks seem to agree. Equal steps in the timestamps then paired the rest of the match wrongly, and nothing was said.

| Two folders of one encoding | Pictures | Before | Now |
|---|---|---|---|
| FLV with 16 s of slate, other timestamps, and arrivals 12 s apart | 900 | 1,200 | 900 |
| MPEG-TS with noise over a still picture | 300 | 325 | 300 |

- **Prefer a picture that each folder has once.** That mends the first row, but in a loop such a picture may be a whole period away. Not built.
- **Hash each group's bytes.** That mends the second only for one muxer and one clock. Not built.
- **Test each guess against the groups around it.** Chosen. Three whole pairs in a row with unlike pictures refute it. That also parts two encoders that share a long slate.
- **Hash the first sound of each group too.** Chosen, for the second row, where pictures say nothing. Two muxers may begin a group with different sound, so it refutes a guess only once it has matched somewhere.

## A takeover dates its log too late

A run of the log is dated by its epoch's count plus its signed time. After a takeover, the count follows the other origin's start and the time follows our own. If either folder also had saved input, the join went by those dates, and would drop a run that seemed to overlap another. This was found by reading.
Such runs are now put in the order of their epochs first. `--from` with a date can still be off in them.

## Smaller faults

| What was done | What happened |
|---|---|
| One bit of a cover was flipped | 200 pictures of 100 were exported, and `verify` passed. The file's name now stands in, and `verify` fails. |
| A file and a pipe were two inputs | The file's was "no playable recording". A cover now says whether the log has more. |
| A run began and ended on a full disk | Neither `verify` nor `export` said that it was not recorded, since only an open session's stop was noted. |
| `--raw` of damaged input, or an export of a run with `--subtitles` | Nothing said what was left out. |
| `--from 2027-01-08T10:00:00.0+01:00` | The offset was ignored, and without the fraction it was refused. |
| 0.4's configuration file, with `retain` and `rendition = 0` | That exports the log, which is now trimmed first. `export` now points to the input. |

Several tests used `export` to see what had been published. They passed unchanged once it read the input, but no longer saw that. They now ask for the log.

## What held

RTMP and SRT encoders that came back with another size, six kills under a running encoder, syncs held for 15 s, looped footage, and a folder of 0.4 on a disk that filled and was then enlarged. The input's key was in no file.

## What is left

- A run whose cover was deleted is exported twice, and `verify` passes. Guessing the cover from times could leave out a run that only the log has, which is worse.
- Trimming checks that the input's files are there, and does not read them. One that was damaged since it was synced still counts as a copy.
