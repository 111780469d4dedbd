# 7009. Takeovers with a rendition away

**Found by** a tester's check of d443cf2e. With several inputs, one that had stopped made a takeover skip 3.3 s in all the others. If it was the first, and the standby's feed was 4 s later, every viewer went back by about 70 pictures.

**Causes.** Going on from the log needed the log's end in every input. Only the first input's keyframes were named, and with no names the lag counted as nothing.

**Fix.** An input that stopped before the log's end, or never began, is passed over. The first input that has video is the one measured, and an origin that has named nothing while the other has assumes the worst.

The same check found that an input's first keyframe had no name unless it was the first input, and so did not say that the lag was unknown. Apps on lower renditions then went back by 74 pictures. A new input now takes the latest name, and every keyframe says it.

**Tests.** `an_origin_that_cannot_tell_its_lag_says_so_in_every_rendition_from_the_first_keyframe`, `a_rendition_that_has_stopped_costs_the_others_no_frame_at_a_takeover`, `it_is_the_first_input_that_is_not_away`, `takeover_skips_once_a_rendition_has_stopped.py` and `takeover_repeats_if_the_first_rendition_is_away.py`.
