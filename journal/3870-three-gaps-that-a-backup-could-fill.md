# 3870. A backup's only copy of a gap was still not saved

Found by the tenth outside check. `export` exited with 0 each time, and wrote no off-air file.

| What happened | Lost | In 0.5.0 |
|---|---|---|
| The main encoder dropped 4 s, and went on over the same connection. The backup had 6 s more delay. | 4.0 s | Kept, since it changed to the backup and repeated video |
| Both lost their connections. The delayed backup was back 0.5 s after the main one, with the missing video. | 4.2 s | Lost |
| The main one died just after a keyframe. The backup went on air at its next. | Up to a group of pictures | Lost |

Two more follow from the same cause: a delayed backup that returns after a restart of the origin, and a backup with *less* delay, which sends a gap's video before the gap shows.

**Cause.** Journal [3772](3772-a-backup-that-is-behind.md) saved reserves only at a change of encoder, only those that had delivered by then, and only from then on.

| Option | Judgement |
|---|---|
| Save every encoder all the time | Not built. It needs no guess, but a healthy backup would halve what `--retain` holds and how long the disk may stall. Every export would come with a second copy of the match. |
| Save around every change of encoder | Built. It also saved the main encoder's seamless return, which an existing test rightly forbids. |
| **Save every other encoder around anything that may be a gap** | A healthy backup still takes no disk. |

**Fix.** The last, in `Switcher::note_gap`. A gap is noted when the frames on air skip over 0.5 s or only their sound goes on, when an encoder follows a break or a restart, and at any change but one between two that deliver and are lined up.
Every reserve is then saved from `--max-feed-lag` before it until as long after, also one that connects meanwhile. The one that takes over is saved up to its first keyframe on air.
What goes on air and into the main export is unchanged.

**Tests.** `what_a_backup_delivers_around_a_fault_is_saved_whatever_its_delay`, `a_backup_that_connects_just_after_a_break_or_a_restart_is_saved`, `a_healthy_backup_is_not_saved_whatever_its_delay` and `backups_only_copy_of_a_break_is_lost.py`.

**Cost.** A gap takes about 16 s of each reserve on disk, where it took 8, and most of the off-air file repeats the match. A plain change of encoder now gives such a file. So does a backup that connects within 8 s of the main encoder, in a folder that has an earlier run.
Slides that are over 0.5 s apart have their reserves saved all the time. Each reserve keeps 8 s more in memory, within [a bound](3940-a-look-back-at-a-high-rate.md) so that three cannot fill the disk's queue.
