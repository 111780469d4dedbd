# 1941. Old video was lost at a break in the timestamps

**Found by** the outside check of 0.5.0, player 8. A viewer who paused just before one lost 68 s. Playing across it lost about 3 s.

**The cause.** A break needs a new source. That discards what the old one holds, and a paused player drops all that it is given meanwhile.

**The fix.** A paused player is not fed. A generation that needs a new source, for its timestamps or its tracks, waits until the old one has drained.

**The test** is in `web/test/rewind-faults.test.js`, beside `player/pause_before_a_break_in_timestamps_skips_to_live.mjs`.

**The cost.** The script still leaves out 0.6 to 0.7 s, which the old source had yet to show.
