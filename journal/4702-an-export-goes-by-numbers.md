# 4702. An export goes by numbers

**Problem.** With terms, a folder has both origins' input and one log with two signers, in no useful order. `export` took each folder for one origin's history, and its log for runs in the order of their files. So a standby's folder gave its input and then the followed log: 750 pictures twice.

**Design.** The folders that are named are first sorted into sources, by numbers alone.

| What | Is known by | Becomes |
|---|---|---|
| Input | Its sessions and offsets | One source for each server that saved any. A folder whose bytes another has is passed over. |
| Generations | Their terms and sequence numbers | The winning chain of each epoch, and each losing term with what leads up to it from a keyframe |

The inputs go through [the exact join](4150-two-encoders-are-never-spliced.md), one after another. The chain then adds only what they lack, between equal keyframes.

| Option | Judgement |
|---|---|
| Export the chain, and input only where that has a gap | Not built. The log has what a ladder made, is the first to be trimmed, and lacks what no origin was on air for. |
| Sort everything into the origin's and the standby's, and join those as before | Not built. Nothing in a folder says which it was, and an old disk leaves three pieces. |
| Join the whole chain like another input | Not built. It runs on through a change of encoder, so the first file would get the second encoder too. |
| Join the inputs, and offer the chain only for groups that no file has | **Chosen.** |

A lone origin's log still goes between its sessions, by the segment at which each start found it. `log/followed`, `backfill` or `copies` says that a folder is not such a one. Without the first, a copy of just `input` and `log` could not be told from a rehearsal that played a file.

**What stays.** The join, with its grafts and its joints of sound, is what makes one match of two inputs, and a pair still saves two. The storyline still orders whole epochs, which overlap in folders of 0.6 and after a takeover that found no match.
So little could go: the separate reader of `rewind`, its file of video beside holes, and the reading of the log by position. The code did not shrink.

**Wrong guess.** Sending every pair's export through the plan was taken to be safe. For video with no timestamps, the plan's window chose only the last group: 50 pictures of 750, in silence. Release 0.6 does that with any two folders.

Another was that arrivals date a group. What `swarmcast send` sends again reaches each origin at another time, so the log seemed to have video that the inputs lacked, and up to 14 s came twice in one file. Such input is now dated as if it had come when it was made, and the log may never push saved video out.

**Cost.** An export of a pair's folder reads both inputs and the log to plan, and then reads again what it writes. It holds a manifest for each generation.

**Tests.** `paired_folders.rs`, `either_folder_lacks_some_of_the_match.py` and `a_folder_lacks_what_the_other_has.py`.
