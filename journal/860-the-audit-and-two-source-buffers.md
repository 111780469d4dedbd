# 860. The audit took two source buffers for one

**How it showed.** In `browsers` and `ailing`, the check that browsers decode only the origin's bytes, in order, broke on every second chunk: "frame 100 after 103".

**The cause.** The fault was the audit's. Since [629](629-a-source-buffer-for-the-sound.md), the player hands each chunk to two buffers, one for the picture and one for the sound.
The audit's page wrote both down in one list, so each chunk seemed to be played twice.

**The fix.** The page keeps a list for each buffer, and the check holds both to the rules that the one had: nothing foreign, and nothing out of order.
A frame counts as decoded only if its chunk is on both lists. No limit has changed.

**The test.** The check itself, and its forgery.
