# 4201. What only a container says of a picture

**The problem.** A phone's file played on its side in apps, HLS and exports, with no word. We change containers, and MPEG-TS has no place for a matrix, for proportions or for colours. Files whose proportions or colours were only in their container lost those too.

| Setting | Options | Choice |
|---|---|---|
| Rotation and flips | Encode again unasked, which breaks the promise that only `--ladder` does. Add H.264's message of orientation, which browsers are not known to heed. Refuse. | A file is refused. Fragmented MP4 already has its matrix, so it stays MP4. |
| Proportions and colours | Refuse, or write them into the video's own headers | They are written: by ffmpeg's filter for a file, and by our muxer for fragmented MP4. |
| Cropping, 3D, 360° and HDR metadata | Refuse, or name them | They are named in `dropped_track`. Many QuickTime files have a clean aperture that ffmpeg 5 ignores too, and to refuse those would help nobody. |

**How a file is judged.** ffmpeg does not say whether a colour came from the container or from the video. So a second ffmpeg describes the start of the copy, and the filter adds only what differs.
To run the filter on every file would have put a strict parser in the way of nearly all of them. The cost is two short runs of ffmpeg before a file goes on air.

ffmpeg's log calls a flip from top to bottom a rotation of 0 degrees, as it does a matrix that only scales. So we read MP4's matrices ourselves.

**Edit lists** needed no change. A file that was cut 1.3 s into a group of pictures played from the keyframe before, and its beep was within 30 ms of its place.

**Tests.** `rotated_file_plays_sideways.py`, `what_a_container_says_is_lost.py` and `mp4_that_is_rotated_or_flipped_is_never_made_mpeg_ts`.
