# 1940. Old video hung at a gap in the feed

**Found by** the outside check of 0.5.0, player 2. A replay stood at second 9 of 30, where the encoder's source had dropped out for 3 s.

**The cause.** The frames before the gap last as long as the gap. The element stalled with 3 s seemingly in hand, and was fed only below 2 s.

**The fix.** An element that has not moved for 0.5 s is fed up to 12 s, and then moved on a second at a time.

That was not enough. Chromium then stalled every 3 s, and stopped at second 24.2. It plays frames of sound one after another, whatever their durations, so its sound ran out early from then on. The page now shortens such a frame, which leaves a hole that it already knows how to cross. Live video takes the same path. Firefox showed no such hole and stuck at it, so it is given the frame as it was.

**The test** is `web/test/mp4-tracks.test.js`, beside `player/replay_hangs_at_a_gap_in_the_feed.mjs`, in which both browsers now reach the end.
