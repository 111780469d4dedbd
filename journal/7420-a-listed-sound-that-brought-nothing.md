# 7420. A listed sound that brought nothing

**Found by** the outside check of 0.7.0, connectors 5. If the encoder's sound dropped out for a whole segment, GStreamer stopped for good. Silence was added only if the program's map listed no sound.

**The fix** adds it to each listed track that has no frame in the segment, in that track's codec.

**That was not enough.** Two players of three then stopped where the sound returned. A muxer holds the last sound before a gap until there is more, so that came 3.5 s late, after the silence that had taken its place.
Such sound is now left out of the segment. Sound that merely lags is not, since it has no gap after it.

**The HLS of `watch` had the same fault.** There GStreamer lost 13 s, and went on once it had fallen out of the playlist. Its segmenter now fills gaps too. The low-latency playlist does not, since its parts have gone before a gap is known.

**The cost.** HLS lacks up to 0.7 s of the sound around such a gap. A track of AAC in LATM, Opus or DTS gets no silence.

**Tests.** `a_segment_in_which_a_listed_sound_brought_nothing_has_silence_on_that_track`, `only_sound_that_was_held_through_a_gap_is_stale`, `connectors/segment_with_no_sound_stops_gstreamer.py` and `connectors/gap_in_the_sound_on_the_hls_of_watch.py`.
