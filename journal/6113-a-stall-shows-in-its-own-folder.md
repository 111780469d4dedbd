# 6113. A stall shows in its own folder

**Problem.** One origin's feed stalled for 13 s and stayed late. Clips by date were then up to 11 s off, even before the stall, and a gap of 2 s was called 13 s.

**Cause.** The join takes the least lag between two folders' copies for the difference of their clocks. Where they shared only what came after the stall, that moved the late folder's earlier video too. Where they shared more, a group still kept the date of whichever copy was taken.

| Option | Judgement |
|---|---|
| Trust both clocks, and date each group by its earliest copy | Not built. A clock that is a few seconds slow would then spoil clips that are right today. |
| Keep separate dates for clips | Not built. The lengths of gaps would stay wrong. |
| **Before the join, move back what followed a stall** | Chosen. A stall shows within the late folder, as arrivals that fall behind timestamps. A difference of clocks does not. |

A group moves only as far as both its own stall and a prompter copy bear out. A stall that both copies had is the encoder's, and moves nothing.

**Result.** Of [the same 706 clips](6111-a-clip-goes-by-when-video-was-made.md), 28 lacked the picture that was due, and now 20 do. Only those 8 changed. Whole exports of 362 folders have the same bytes, and the two of that run now call the gap 1.8 s.

**A connection that is late from its start** shows no stall, and three more runs had one. Once two folders have had a group at the same time, a later lag of up to 30 s is taken for a delay, since nobody sets a clock away from one that it agreed with. The first version would also have moved an advert that came again, so the other folder must have been recording when the late copy came. By itself this took the 20 misses to 15. One run's match is now one file, where it was two that overlapped. The other 360 folders export the same bytes.

**What is left.** With no earlier agreement, a late start looks just like a difference of clocks, which is known issue 6112. The 15 misses are of three runs through `send`, and were not traced.
