# 444. Cues were not restamped, and a repeated one was told only once

**How it showed.** In MPEG-TS that is carried as it is, a SCTE-35 cue that was 2 s ahead of its picture came out 6.3 s behind it, once the encoder had reconnected.
And an encoder that sends the same immediate splice at every break had only the first told to a page.

**The cause.** The restamper moved every timestamp but those in cues. A cue's id was its checksum, and the page drops ids that it has seen.

**The fix.** The offset is added to `pts_adjustment`. A CRC is linear, so its change is known from the first packet, and a cue that spans packets is not held back.
The id of a cue that names no time now includes when it came. The same bytes within 5 s keep that id, since encoders repeat cues in case of loss.

**The cost.** An immediate cue that is repeated for over 5 s is told again.

**The tests.** `a_cue_moves_with_its_pictures_even_if_it_spans_packets`, `the_same_immediate_cue_is_a_repeat_at_once_and_a_new_cue_at_the_next_break`, and `audit/cases/media/cues_are_not_restamped.py`.
