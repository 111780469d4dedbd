# 5700. One address for one subtitle

**The problem.** [Segments were named by their video alone](5002-one-name-for-one-video.md). Each origin times a live cue by its arrival, so parted origins gave one address two contents, and a cache kept the first.
The two may differ in more than time, since each reads its own pipe.

Parted origins cannot agree on a cue, and neither can tell a parting from a death. So one of three things must give: an address has two contents, a number has two addresses, or the numbers jump.

| Option | Judgement |
|---|---|
| Hash the cues into the name, and nothing more | Not built. A number then has two addresses, and hls.js refuses such a playlist ("media sequence mismatch"). |
| Put the cues' hash in a query, which hls.js ignores | Not built. So do many caches. |
| List an address that redirects to the cues' own | Not built. The listed address still leads to two contents. |
| Name subtitles by their term | Not built. It needs no new field, but subtitles from a file are alike in both terms, and would jump too. |
| Give subtitles numbers of their own, which jump at each term | Not built. Every takeover would then disturb those who show them, even behind our nginx. |
| **Sign a checksum of the cues in each cut, and use it only for subtitles** | Chosen. |

A segment of subtitles is named by its video and its cues. Their playlist's `ETag` has the sum of all cues so far, since the newest segments may agree where earlier ones do not. The rules for other video then apply as they stand. Picture and sound keep their names and tags.

**The cost.** A cut is 8 bytes longer. The numbers jump, for all players, in two cases in which they did not:

- Our nginx has had a playlist of subtitles from one origin, and turns to the other, which has other cues under those numbers. That takes a parting, or a death just as a segment with a cue ends.
- A player of live subtitles asks an origin that has taken over, without our nginx. It cannot say what it has had, as with a ladder.

A jump costs a segment or two, where the two contents mostly differed by milliseconds. We chose a wait over a wrong answer.

**Other addresses.** Live objects, rewind objects and rebuilt segments have their term in their path, and low-latency HLS has a folder for each run. One more was at fault. Where an encoder labels no sound, a language's segment took the sound at the place that the origin remembered for it, and two origins may remember other orders. That place is now in the track's name, so a segment follows from its address and its generations alone.
