# 2661. Late sound that is not AAC made the HLS replay unplayable

**Found by** reading [1885](1885-silence-in-hls.md). With MP3 after four silent seconds, hls.js failed at once.

**The cause.** The silence was always AAC, and a player cannot change a track's codec.

**The fix.** Once a stream has had both silence and MP2, MP3, AC-3 or E-AC-3, newcomers get tracks under other names, whose silence is in that codec. No segment that a cache holds is changed.

**What is left.** A live player that joined earlier still gets AAC. Before the sound has begun, its codec cannot be known.

**Tests.** `silence_is_in_the_codec_of_the_sound_that_came_before_or_after_it`, `hls_replay_dies_if_mp3_began_late.py`.
