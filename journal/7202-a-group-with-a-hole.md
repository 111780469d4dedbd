# 7202. A group with a hole

**Found by** the outside check of 0.7.0, core 4, and by a tester's check after one outage of both feeds.

**How it showed.** A pair's export had pictures 0-425, 501-524 and then 450 onwards, and exited with 0.

**Cause.** A feed that loses a keyframe goes on within the same group. The join put the other origin's copy of the hole after that group, and so after the pictures that followed the hole.

**Fix.** Once a file is planned, such a group ends at its hole if the file goes on from within that. Timestamps show it, or else a picture that comes again. What is cut off has no keyframe to be decoded from.
Making the rest a group of its own was not built: everything after the index takes a group to begin with a keyframe.

**Wrong guess.** At first any wait counted as a hole. A clip that was played twice then lost the end of its first showing. It now takes a wait of a second, and another folder's copy of about that time.

**Found by drawn histories.** In three of about 300, the other copy of such a hole went in a second file, so a clip by date could miss it. A chunk of MP4 lasts until the next picture, which hid the wait. The join counted the pictures after the hole as an overlap. And a third input was refused for displacing the group with the hole. All three are mended.

**Tests.** `cuts.rs`, `drawn_exports.rs`, `export_of_a_pair_goes_back_and_repeats.py` and `export_repeats_after_an_outage_of_both_feeds.py`.
