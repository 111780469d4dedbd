# 1933. A new ticket repeated video

**Found by** the outside check of 0.5.0, player 6. The picture went back by up to 3.8 s at 11 of 12 renewals.

**The cause.** Each change of an attribute makes a new session, which opens at the last keyframe.

**The fix.** The time of the last frame shown is kept with the video element, by stream. A new session hides the element until it has passed that. To hand a running session the new ticket would have left the other attributes, `loadSource` and moving the element as they were.

With MPEG-TS, 1 of 6 renewals still showed a frame 4.3 s old for a moment. At a change of source the page leaves a copy of the last frame up, and it had copied the hidden one. It now copies only a frame that can be seen.

**The test** is in `web/test/renewal.test.js`, beside `player/new_ticket_plays_video_twice.mjs`.

**The cost.** Two sessions' estimates of the origin's clock differ, so a restart leaves out a further 0.25 s.
