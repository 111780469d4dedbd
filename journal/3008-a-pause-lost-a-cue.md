# 3008. A pause lost the cues that were announced before it

**Found by** the seventh outside check.

With cues sent 5 s ahead, the first pause of over a second lost two of them.

**Cause.** Old video gets a new timeline, for which the waiting cues were dropped. It is read from the last keyframe, which came after their announcement.

**Fix.** They are carried over, by their distance from the playhead. A seek, like a join, still hears only of cues that are announced after its keyframe.

**Test.** `player/pause_loses_an_announced_cue.mjs`.
