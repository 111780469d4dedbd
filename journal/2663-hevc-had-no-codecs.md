# 2663. A playlist of HEVC had no `CODECS`

**Found by** the outside check of 0.5.0, U78.

**The cause.** Only H.264's parameters were read.

**The fix.** The name is made from the sequence parameter set of H.265 too.

**Tests.** `a_playlist_can_name_the_codec_of_hevc`.
