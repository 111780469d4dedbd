# 2610. Inputs that cannot be told apart

Each of these known issues has a twin, which gives the origin the same bytes at the same times and needs the opposite answer. This is by reasoning, and nothing was built.

| Input | Its twin | What the origin does |
|---|---|---|
| A pipe that paused, or whose clock is slow | One behind a full link | It plays neither, since the twin's video is old. A new writer cures both. |
| Fragments of over 6.4 s | None: their first frames are that old | It records them. |
| Timestamps that jump within a backlog | An encoder that dropped frames to catch up | It believes them, or no encoder could recover that way. |
| A picture in two PES packets, 0.5 s apart | A slide, until the second comes | It shows the slide. Only decoding could tell. |
| An unlike feed later than `--max-feed-lag` | One that is level | It believes the operator. Neither origin has the other's input to compare. |
| Renditions with unlike delays | Encoders that were started apart | It goes by arrival. |

The last three could yield to decoding, as [a backup's delay](2608-lining-up-by-decoding.md) did. That has not been tried.
