# 440. A late picture, and some AAC, were taken for wrong codecs

**How it showed.** RTMP whose picture began 4 s after its sound never had a picture. A file with 5.1 sound as ffmpeg makes it from AC-3, or a slide show, made the origin exit with "not H.264, or its sound is not AAC".

**The cause.** After 60 frames of sound with no picture, the packager refuses the stream. A live one then went to an ffmpeg that mapped only the sound, and a file had nothing to fall back on.
The packager also refuses AAC whose layout is described inside its frames.

**The fix.** The first picture in FLV starts another ffmpeg. Sound alone is given the PID that it will have beside a picture, so that a player can follow.
A file that cannot be packaged is carried as MPEG-TS, as a live input is. For the slide show, see [journal 433](433-a-new-program-map.md).

**The cost.** Such a stream stays in MPEG-TS, which is 4 to 10% larger. With `--repackage` or `--subtitles`, that AAC is still refused.

**The tests.** `a_transcoder_of_flv_is_told_of_sound_only_with_sound_and_of_a_picture_that_begins_late` and `a_file_whose_aac_cannot_be_packaged_is_carried`.
In `audit/cases/media/` they are `rtmp_late_picture_is_never_carried.py` and `h264_aac_file_is_refused.py`.
