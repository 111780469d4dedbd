# 3871. An encoder that was a little ahead was not saved

Left open by journal 3620, and shown by `encoder_a_little_ahead_is_not_saved.py`. The encoder on air was up to 5 s behind, and the origin was stopped. No export had what a second encoder had delivered of those seconds.

**Cause.** Journal [3620](3620-off-air-video.md) saved a reserve only once it was 6.4 s ahead.

**Fix.** It is saved from a lead of 1 s, whatever `--max-delay` and `--drop-late-encoder` say. That goes on for `--max-feed-lag` after the lead was last seen, so a lead that comes and goes makes one stream. Many short ones would each repeat a group of pictures.

**Tests.** `an_encoder_that_is_a_little_ahead_is_recorded_when_the_input_is_ended` and `encoder_a_little_ahead_is_not_saved.py`.

**Cost.** For as long as the encoder on air lags by 1 s, or comes in bursts that far apart, each reserve takes as much disk again.

**Still open.** A lead of under 1 s is lost if the origin stops then. So is one that comes from the encoders' own delays, which arrival times do not show. Healthy encoders are always a little apart, so only saving all of them all the time would close this. Journal [3870](3870-three-gaps-that-a-backup-could-fill.md) says what that costs.
