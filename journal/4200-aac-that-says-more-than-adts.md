# 4200. AAC that says more than an ADTS header can

**The problem.** ffmpeg spells out 2.1, 4.1, quad and 5.1(side) in a program config element (PCE). We read only the first two bytes of AAC's settings, so such a stream fell back to ffmpeg's MPEG-TS, which has the PCE in its first frame alone.
A latecomer heard nothing, browsers showed no picture, and an export had 0 of 14 s of sound. The same two bytes hid frames of 960 samples, which we passed on as 1,024.

**The choice.** The whole configuration is read, and each stream falls into one of two kinds.

| Kind | What is done |
|---|---|
| ADTS can say it, with a PCE if need be | Every frame that viewers get has the PCE, in CMAF and in MPEG-TS. That is 7 to 9 bytes a frame, or about 3 kbit/s. A reader that begins in the middle of saved input gets it from the preamble. |
| ADTS cannot: 960 samples, a rate outside its table, a layout above 7, low delay | It stays MP4 everywhere, as encrypted video does. There is no HLS, and the origin warns `mp4_only`. |

LATM could carry most of the second kind in MPEG-TS. It was not built, since hls.js does not read it.

## Chromium

Two seconds of each were given straight to Media Source Extensions.

| Declared as | Result |
|---|---|
| 5.1 or 7.1, by number | Plays |
| 2.1, quad or 5.1(side), by a PCE | "stream parsing failed" |
| A numbered layout, with the true PCE in each frame | Plays, even if the number is stereo's |

So the swarm and exports have the true declaration. The page gives Chromium a number, and so do HLS segments, in the first header of each PES packet, from which hls.js makes its declaration.
That header is not what the standard asks for, and no Apple player has been tried on it. An encoder's own fragmented MP4 is carried untouched, so Chromium refuses it, and the origin warns.

**A wrong guess.** In carried MPEG-TS the PCE was first added once after each keyframe, in 16 packets, so that no continuity counter changed. ffmpeg heard all of it. Chromium failed on the second frame.
Now each PES packet of such a track is written anew.

**The cost.** The page's download grew by 0.1 kB, since the reader of PCEs is not in it.

**Not tried.** No encoder here makes HE-AAC, low delay or 960 samples, so those are tested by their headers, and were not decoded.

**Tests.** `crates/media/src/tests/settings.rs`, `aac_with_a_pce_is_lost.py` and `aac_with_a_pce_is_lost_by_other_routes.py`.
