# 7311. An HLS segment that was still being uploaded was saved as whole

**Found by** reading, after the outside check of 0.7.0, connectors 2. Nothing in a segment that is encrypted whole shows that it is cut short, so the recording kept the short copy.

**The fix.** The track asks for each segment's length again, for viewers' sake. If that has changed, the saver now fetches it until two answers agree, and `export` takes the last.

**The test** is `an_encrypted_segment_that_was_still_being_uploaded_is_fetched_until_two_answers_agree`.
