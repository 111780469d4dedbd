# 620. The last frames over SRT were lost

**How it showed.** When ffmpeg ended, the recording lacked 2 to 8 frames of sound, in 6 runs of 6, and in other runs a picture or two.

**The cause.** A relay counted the bytes: the last one or two packets never left the encoder. In live mode libsrt closes at once, and discards what its sending thread has not yet sent.
No receiver can ask for those, so only the encoder's option `linger` helps.

The origin had a fault of its own too. Packets that were waiting behind a lost one were discarded when the encoder left or was replaced.

**The fix.** The address that the origin prints, and the one in the documents, has `&linger=2`. With it all six runs were whole. Waiting packets are now passed on when a connection ends.

**The cost.** The address needs quotes in a shell. An encoder may take up to 2 s to close. One that is given an address with no `linger` loses its last frames as before.

**The tests.** `the_srt_address_that_is_given_out_loses_nothing_as_the_encoder_ends`, `packets_that_wait_behind_a_lost_one_are_passed_on_when_the_encoder_leaves`, and `audit/cases/media/srt_loses_its_last_frames.py`.
