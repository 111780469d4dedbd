# 5253. An app's memory

**The problem.** An app had 72 MB resident after 26 s of an 8 Mbit/s stream, and was still growing. The protocol's cache is 8 MB of that.
The local server cut the stream into HLS twice, in short segments and from keyframe to keyframe, and kept 24 of each whether or not any player wanted them. With keyframes 2 s apart, that is 72 s of video.

| Option | Verdict |
|---|---|
| Cut nothing until a player asks | It would wait three segments for its first picture (argued) |
| Share the bytes between the two kinds | 48 s would still be kept (argued) |
| A budget in bytes | A playlist could lose segments that a player has been told of (argued) |
| **Keep what a newcomer would start on, and what a known player was told of or is paused at** | Built |

A newcomer's first playlist now has about four segments and not twelve, and grows from there. It begins at the same place.

| MB resident, three runs by turns | Before | After |
|---|---|---|
| 2 Mbit/s | 30.0, 30.1, 29.9 | 21.2, 21.3, 21.2 |
| 8 Mbit/s | 72.6, 72.5, 71.8 | 39.0, 39.0, 38.7 |

Those had no HLS player. By count, one adds about 9 MB at 8 Mbit/s if it takes short segments, and 18 MB if it is a browser. That was not measured.
