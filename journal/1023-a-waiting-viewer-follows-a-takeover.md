# 1023. A waiting viewer follows a takeover

**How it showed.** In seed 20335 of the sequences of faults, a viewer came as the origin was killed. It stayed dark for good, and was told nothing.

**The cause.** It had been sent to rendition 2, which only that run of the first origin had. The standby kept answering that the rendition had gone, but a viewer heeds that only from the active origin.
It learns which that is from the same answers, in a step that was skipped for anyone who waits and has measured their uplink. The first origin, now passive, ignored requests for a rendition that it lacked.

**The fix.** A viewer with no stream takes an origin's word on which is active, whether or not it has been admitted.
Having the passive origin answer would not have helped, since that answer would have been skipped in the same place.

**The test** is that seed, in `crates/proto/tests/hostile/fault_sequences.rs`.
