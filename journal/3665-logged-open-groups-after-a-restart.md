# 3665. Logged H.265 with open groups was out of order after a restart

Left open by [journal 3106](3106-open-groups-after-a-gap.md). The picture stepped back 51 times.

**Cause.** Only saved input was given the mark of a broken link.

**Fix.** So is the first keyframe of a logged run, unless its timestamp follows the last. `--rendition` stays just what viewers got.

**Tests.** `h265_that_goes_on_at_an_open_group_in_the_log_is_shown_in_order`, and a floor of 0 in `logged_open_gops_are_out_of_order_after_a_gap.py`.
