# 7002. A standby that had never heard the origin ousted it

**Found by** the outside check of 0.7.0: core 1, 2 and 6. A standby that restarted during a cut of 4 s blacked out a healthy broadcast for 31 s. If its feed was the later, newcomers and HLS players got seconds of video twice.

**Cause.** After 0.6 s of silence it began an epoch, which all viewers follow. Its lag was unknown. Apps waited that out unless it had begun their last epoch, and HLS took no notice.

**Fix.**

- A passive origin that hears no heartbeats asks its children for their newest manifest and keyframe. It stays passive while those advance, and measures its lag by the keyframes' names. After a start it waits up to 4 s for children.
- The first manifest counts only if it is dated within two minutes of the wall clock, so a replay of an old broadcast holds nothing up.
- An app trusts names only for as far back as it has played.
- While the lag is unknown, and viewers or the log show that the other origin signed last, nothing is cut for HLS. That lasts for 30 s, or until a keyframe has shown the lag.

**Tests.** Three in `hostile/successions.rs`, the drawn comparison, and the three scripts whose names begin with `core/restarted_`.

**What is left.** Apps of 0.7 do not answer the question. An origin on an empty disk with no children cannot tell that the other has ever broadcast, so its HLS does not wait.

**Cost.** HLS waits for up to 30 s after such a takeover, as apps do.
