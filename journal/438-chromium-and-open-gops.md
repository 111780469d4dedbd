# 438. Why Chromium does not start on open GOPs

**How it showed.** A Chromium that joined a stream with open GOPs or intra refresh showed no picture in over 25 s, and nothing warned. An app played.

**The cause.** Fragments from x264 were given straight to Media Source Extensions in Chromium 156, with software decoding, beginning at a later keyframe.

| Stream | As it is | After an IDR picture of the same stream, less the leading B-frames |
|---|---|---|
| Open GOPs with no B-pyramid | 5 of 5 keyframes played | 5 of 5 |
| Open GOPs with B-pyramid, x264's default | 2 of 5 played, and the rest had a decoding error | 1 of 5 |
| Intra refresh | 0 of 5: nothing was buffered | 0 of 5 |

So Chromium does take a recovery point for a keyframe. It fails at the next reference picture, which tells the decoder to forget pictures from before the keyframe.
A decoder that has just started has none, and `ffmpeg -err_detect explode` fails on the same bytes with "mmco: unref short failure". With intra refresh no picture stands alone, and Chromium discards them all.
Leaving out the leading B-frames did not help. Nor did doubling the access unit delimiter, in the hope that Chromium would then believe the container.

**What was done.** After 4.5 s of keyframes that are not IDR pictures, the dashboard raises `unplayable_codec`, and names the remedies: closed GOPs, or `--ladder`. The bug stayed open.
For open GOPs, one fix is left to try: the player could remove those commands from the slice headers of the first GOP that it decodes.

**The tests.** `keyframes_that_are_not_idr_pictures_are_named_in_either_container`. `audit/cases/media/browsers_never_start_on_open_gops.py` failed until [journal 449](449-starting-with-no-idr-picture.md).
