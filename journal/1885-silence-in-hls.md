# 1885. Sound that began late made the HLS replay unplayable

**Found by** the outside check of 0.5.0, reports 7. hls.js, Shaka and Chromium all failed within 0.3 s.

**The cause.** Players take their tracks from the first segment, and fail if one is added, even at a discontinuity.

**The fix.** A segment with no sound gets silent AAC, and the segment in which sound begins or ends follows a discontinuity. Sound that begins within a segment has silence before it.

Adding silence only once a stream has had sound would change segments that players and caches already hold.

**The cost.** A stream with no sound has a track of sound in HLS, of about 3 kB in each segment of 2 s. It does not help sound in another codec than AAC.

**Tests.** `segments_of_a_stream_with_no_sound_have_unbroken_silence`, `a_probe_tells_where_sound_begins_or_ends`, `hls_replay_dies_if_sound_began_late.py`.
