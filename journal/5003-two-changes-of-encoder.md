# 5003. Two origins, and two changes of encoder

**The problem.** A join took what follows a shared keyframe from one folder, and what leads to the next from the other. "They would share a keyframe if they overlapped" holds for one encoder only. If the origins returned from the backup at different keyframes, the time between came twice.

| Option | Judgement |
|---|---|
| Never mix where both folders break | Not built. Two origins that restart in turn would lose their one whole file. |
| Compare the two folders' dates at the joint | Not built. One clock that was set, or one feed that was held up, would pass for an overlap. |
| Know two encoders by their parameter sets | Not built. Two with the same settings have the same. |
| **Refuse a mix that lasts longer than either origin took between those keyframes** | Chosen. Each length is on one clock, and both must agree. What is left out gets a file of its own. |

**What is left.** An encoder with more delay leaves room for an overlap of that much. The folders then look like those of one encoder with two outages, so both stretches are kept. The same holds in one folder, if nothing lined the encoders up. `export` says that a moment may come twice there.
