# 1035. No filler within a picture

**The problem.** [Fillers](1033-pushing-slides-through-a-ladder.md) went in once sound had gone on alone for half a second. MPEG-TS can do that in the middle of a picture, which they then cut short.
`ladder_damages_a_paused_picture.py` pauses for 1.2 s within a keyframe. That spoiled 25 of 175 pictures, whether or not the picture gave its length, and so did a link that stalled before a run of sound there.

**The choice.** Fillers follow only a PES packet that has reached its length, or that has none and ends in stuffing. All 175 are now right in each of the three cases.

| Ruled out, and not built | Why |
|---|---|
| Waiting longer | Any wait can be outlasted, and every slide would be later. |
| Going by the length alone | ffmpeg's own muxer gives none for video. |

With no length, one picture in 184 just fills its last packet and shows no end. If it follows a still, it is pushed after 2.5 s, or a slide show would lose it. If it follows motion, it is held, as H.265 is.

**What is left.** By reasoning, a pause still does damage if it lasts 2.5 s within a slide of no length, or falls between two PES packets of one picture, or after stuffing within a picture.
