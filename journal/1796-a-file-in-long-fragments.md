# 1796. A file in long fragments was sent to nobody

Found by the outside check of 0.5.0, ingest 16. None of 750 pictures played.

**Cause.** A fragment of 10 s was held until its end, and was then too old.

**Fix.** The origin reads the first 2,000 fragments' headers, and gives the file to ffmpeg if one is over 4.5 s. Now 746 play.

**Test.** `a_file_in_long_fragments_is_sent_in_short_parts_whether_it_is_named_or_open`, and `fragmented_mp4_file_is_never_played.py`.

**Cost.** Such a file needs ffmpeg and a codec that MPEG-TS carries, and loses its `emsg` cues, with a warning. A live feed in such fragments really is that old, and is still only recorded.
