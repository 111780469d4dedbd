# 6102. Arrivals do not date a backlog

**Problem.** `swarmcast send` delivers what an origin has missed in one burst. An outside check found three results of dating that by its arrival.

| Case | `export` | Cause |
|---|---|---|
| A main encoder dies while the origin is away, and a backup goes on | Left 5.3 s of the backup out of every file | Input that was sent again is dated as it was made. Reserves were then moved by that correction too, as if it were another origin's clock. |
| A connection ends while an origin is away | Called a gap of 10 s "about 6.0 s" | Its end was dated by the burst |
| A clip by date from such a connection | Was 4 to 6 s early | The same |
| Three connections end so, 1 s apart | Called a gap of 1 s "about 16.1 s" | The same |

**Design.** A group keeps how far a join has moved it, and only that moves a reserve. A stream of which nothing came in real time is *undated*, unless another folder has a copy that did, up to 30 s earlier by its own clock. A clip by date near undated video says so. A gap beside it has no length, unless timestamps give one. It counts as a hole when reserves are chosen, and an undated reserve may be up to 30 s older than it seems.

| Other options | Judgement |
|---|---|
| Call a stream dated if any one group came in real time | Built first. A burst's last group may be one picture, which passes for that. Now a second of it must have. |
| Save the age that `send` states | Not built. It would give true lengths, but changes the saved input's format. |
