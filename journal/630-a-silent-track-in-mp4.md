# 630. A track that had not begun cost a ladder its first pictures

Found by trying to break the fix of [625](625-late-sound-between-keyframes.md).

**How it showed.** Fragmented MP4 declared a track whose sound began late. With keyframes 10 s apart, 50 of 300 pictures came out. With 4 s, 270 to 300 did, so the test of 625 depended on timing.
A first language lost its first 4 s too. After a gap in the sound, 625 itself lost five more frames than the gap had.

**The cause.** The first ffmpeg was told of every track, and put out nothing until the next keyframe replaced it. By then its input had been dropped as a backlog.
And a silent track's samples were withheld even from an ffmpeg that knew of it, and from the copy that the next one was given.

**The fix.** The first chunks wait until each track has begun, or has been silent for a second. Each ffmpeg has its own headers, and only what those lack is withheld from it.
It is replaced only if something has been. All 300 pictures now come out in those cases.

With negative composition offsets, the next ffmpeg also repeated two pictures, since ffmpeg shows those later than they say. It now goes on from the last that the old one put out.

**The cost.** None, since ffmpeg was waiting in that second anyway.

**The test.** `a_late_language_costs_a_ladder_nothing_of_the_first_nor_of_the_picture`. Without the fix it had 214 of 250 pictures, and 195 of the first language's 470 frames.
