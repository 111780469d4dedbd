# 626. A second program hid the loss of sound, and two checks missed late writes

Both were found by trying to break the fixes of [382](382-a-hidden-tab-that-fell-silent.md) to [384](384-checks-that-know-a-late-write.md).

**Two programs.** In MPEG-TS with a second program, each of its maps made the player forget how long the first one's sound had been away. So that track was never left out, and the picture would stand still without it.
The player now looks only at the first program, which is the one that mpegts.js plays. The test is "only the first program counts…" in `web/test/ts-silence.test.js`.

**Late writes.** The check that viewers start at keyframes passed over a write that was reported as `late`, and the rig of `audit/cases/security` cut the output in the wrong places after one. Both now take it for a play.

**The cost.** None.

**What held.** With the page's thread held, the picture left a real screen in Chromium, in its full screen, beside a site's own opacity and transition, and in Firefox. Each was run once.
