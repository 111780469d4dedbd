# 7431. Firefox hung at a gap in old video

**Found by** a tester's check of d443cf2e. A viewer who had rewound stopped for good at any gap of 2 s in a stream that is carried as MP4.

**The cause.** Firefox counts the gap as buffered, and stalls. The page then seeks a second on, into the gap, and that seek never ends.

**The fix.** A seek within what has been fed that takes over 1.5 s is treated as a picture that cannot be decoded. The page starts again from the next keyframe.

**Test.** `clients/firefox_hangs_at_a_gap_in_old_video.mjs`.
