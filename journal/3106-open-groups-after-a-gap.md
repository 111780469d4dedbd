# 3106. H.265 with open groups was out of order after a gap

Found by the seventh outside check. After a restart of the origin, ffmpeg showed about 4 s of the export out of order.

**Cause.** Such a keyframe numbers its pictures on from those before it, which were missing.

**Fix.** After a break, its slices become those of a *broken link* picture, which is H.265's own mark for a splice. That changes one byte of each. An end-of-sequence unit was not tried, since the standard lets a decoder then drop the pictures that it still holds.

**Tests.** `h265_that_goes_on_at_an_open_group_is_shown_in_order` and `export_of_open_gops_is_out_of_order_after_a_gap.py`.

**The rest.** H.264 has no such mark, MP4's samples are not rewritten, and `--rendition` must stay as viewers got it ([journal 3665](3665-logged-open-groups-after-a-restart.md)). There a keyframe that is no IDR picture begins another file after a gap, since a decoder that starts afresh shows it in order. That costs a file for each gap. The test is `logged_open_gops_are_out_of_order_after_a_gap.py`.
