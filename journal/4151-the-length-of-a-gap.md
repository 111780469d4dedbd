# 4151. The length of a gap

**Problem.** `export` measured a gap from one arrival to the next. After a cut link, the guide's ffmpeg sends its backlog at once, so it named 31.4 s where 4.8 s was missing, and 7.8 s for one picture.

| Option | Judgement |
|---|---|
| Timestamps alone | They may begin again with a connection, a remuxer can hide a hole in them, and they can jump with nothing lost. |
| Arrivals alone | The fault above. |
| Date each group by the promptest of its stream, and prefer timestamps that agree with that within 1 s | **Chosen.** |

A group cannot have been made later than a later one came, less the video between them. Nor can it be later than an earlier one came, plus that video. Two passes apply those bounds, with 200 ppm allowed for drift.

In `export_overstates_a_gap.py` it named 14.2 s of 14.2 s after a backlog, and 26.1 s of 26.2 s in the control.

**What it cannot know.** If the timestamps begin again and the encoder never catches up, its lag counts as missing. So that figure says "about".
