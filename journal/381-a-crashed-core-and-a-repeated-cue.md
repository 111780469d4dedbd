# A crashed core, and a repeated cue

Both were found by reading.

**A crashed core.** An exception that passes through the core leaves it refusing every call, and the page said `waiting` for ever. We know of no input that causes one.
The worker now notices when its statistics are refused, and the player starts again 8 s later. By then a new core cannot begin with video that the old one played.
The test makes a call from the core throw: "a core that has crashed is replaced" in `web/test/watching.test.js`.

**A repeated cue.** The page recognised a repeat of a SCTE-35 cue by its checksum alone. An encoder that sends the same "splice now" for every break had only its first break told.
The same cue is now told again if it is for a time at least 10 s after its last repeat. The test is `web/test/timed-events.test.js`.

**The cost.** None.
