# 1420. HLS segments are made on demand, from an index

**The problem.** `--hls` had one rendition, cut by a segmenter that held its output in memory. Televisions need every rendition and language, three hours of window, and a playlist that outlasts its origin.

| Option | Result |
|---|---|
| One segmenter for each track (not built) | Its timestamps and counters depend on all that it has seen, so no segment could be made again from the log, or by the standby. |
| Playlists from the log's signed times (not built) | Those are times of arrival. Apple asks that any run of durations be right within a frame. |
| **An index of pieces, and a pure function from generations to a segment** | Chosen. A piece runs from keyframe to keyframe, or for 2.5 s at most. |

A segment keeps the encoder's timestamps, so renditions agree. Its continuity counters must follow the last segment's without having seen it. So each stream has a multiple of 16 packets: the end of one packet is spread over up to 15 more.
One sound stays with its picture. Several become tracks of their own.

## Keyframes that grow rarer

[1055](1055-a-second-reading-of-reports-and-feeds.md) had to choose between a target duration that changes, which RFC 8216 forbids, and segments with no keyframe. Now the target is in the playlist's name, and each piece is numbered for five targets at once.
A newcomer gets the least target that fits the last minute's keyframes. Those who are playing keep theirs, and get cuts between keyframes, which does no harm once they have started. `stream.m3u8` has one name, so it keeps the fault.

## Against the rules

We read Apple's authoring rules 7 to 10, and Media3's parser of master playlists. That added `LANGUAGE` to every `EXT-X-MEDIA`, `EXT-X-INDEPENDENT-SEGMENTS`, and a least length of six segments. We ran neither player. These are not met:

- There are no I-frame playlists, the target is 2 s and not 6, and HEVC is in MPEG-TS, with no `CODECS`.
- Languages have the stream's three letters, where RFC 5646 wants two if there are two.
- `BANDWIDTH` is the peak of the last minute, with every language counted.
- A playlist is shorter than six segments at the start. A rendition that stops alone has a discontinuity that the others lack.
- A subtitle is cut at each segment's end. The stream repeats it at each keyframe with a time that may differ, and a player would show both.
