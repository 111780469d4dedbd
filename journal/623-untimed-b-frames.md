# 623. Repackaged B-frames with no timestamp had wrong times

**How it showed.** With `--repackage`, a stream that stamped only some pictures had the rest shown in the order in which they were decoded. Without it, [only the first GOP did](434-packets-with-no-timestamp.md).

**The cause.** Each such picture was given the composition offset of the last one that had a timestamp.

**The fix.** Its time comes from the picture order count in its slice header. How long one count lasts is measured between two stamped pictures. Until there are two, the least step between counts is taken for one picture.

**The cost.** The start of each picture's first slice is read. Times are exact only at a steady frame rate. Order counts of type 1, which we have seen no encoder use, are not read.

**The test.** `repackaged_b_frames_with_no_timestamp_are_shown_at_their_own_times` stamps every second, third, fifth, seventh, tenth and twentieth picture.
