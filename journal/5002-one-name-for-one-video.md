# 5002. One name for one video

**The problem.** A segment's name was a hash of its generations, subtitles and all. Each origin times a live cue by its arrival, so two with one feed made other bytes, while each took the other's for the same.
Parted for 6 s, they listed other files under 3 of 9 numbers. Behind our nginx the numbers jumped at the takeover, and a player lost 2 s. Subtitles from a file had already been put right.

| Option | Judgement |
|---|---|
| Take a cue's time from the log | Not built. Parted origins have no log in common. |
| Round a cue's time | Not built. Every rounding has an edge. |
| Count live subtitles as other video, and jump | Not built. Every such takeover would cost players seconds, for a difference that nobody sees. |
| **Hash only what picture and sound are made from** | Chosen. |

**The cost.** A segment of subtitles has one address on both origins, though its cues may differ by as much as their arrivals did. Each segment's generations are parsed once more when it is made.

**Wrong guess.** A one-way cut of 6 s, as in the first report, showed nothing in either of two forms. It takes a segment that the first origin lists while the second is already signing.
