# A rendition that has gone

**How it showed.** After a restart with a smaller ladder, viewers of a rendition that had gone never played again, in 12 runs of 12. A relay went on keeping that rendition's share of its uplink.
The dashboard's own remedy for a slow transcoder is such a restart.

**The cause.** The origin did not answer a request for a rendition that it did not know, so the viewer never heard of the new ladder. An origin with one rendition names none, and viewers took that for no news.

**The fix.**

- Once it has been on air for 3 s, the origin answers, and lists the rendition as stopped. Viewers already know what to do about that, those of 0.3 too. The wait is because renditions begin one by one.
  Only the one who asked is told, so a stranger cannot lengthen everyone's answers.
- A viewer or a relay stops carrying a stopped rendition for others.
- A viewer forgets its ladder when neither the origin's answer nor its latest keyframe names one.
- A standby may have the smaller ladder. It then grants a viewer with no peers no lease, which was that viewer's only sign of a takeover. So a refusal now says that it comes from the active origin.
  By the same means, a newcomer with no peers learns that a standby is full.

**The cost** is one new field. Viewers of a rendition that has gone wait 3 s longer than the others.

**The tests** are the last in `crates/proto/tests/hostile/renditions.rs` and in `no_peers.rs` beside it, and `audit/cases/operations/smaller_ladder_strands_viewers.py`.
