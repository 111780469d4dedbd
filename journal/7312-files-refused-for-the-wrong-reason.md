# 7312. Files were refused for the wrong reason

**Found by** the project's own check of containers, as known issue 6454.

- Smooth Streaming's MP4 was said to have no keyframe. Its fragments have no `tfdt`, so none could be read. Such a file now goes through ffmpeg, as one with long fragments does.
- H.264 in AVI, or with no container, gave ffmpeg's error about timestamps. It is now refused with a remedy. Made-up times would show reordered pictures out of order, so it is not copied.

**The test** is `smooth_streaming_is_played_and_a_file_with_no_times_is_refused_with_its_remedy`.
