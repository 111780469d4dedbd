# 7421. VLC after half-time

**Found by** the outside check of 0.7.0, connectors 12. After a break, VLC on `--hls` lost a third of every segment for good. It went on with the first new segment, and so played at the very edge, where [it cannot wait](7413-vlc-cannot-wait-for-a-segment.md).

**The fix.** VLC has a playlist of its own, as Chromium and ExoPlayer have. After a stop it lists nothing new until there are nearly two targets of it. The stop shows in the signed times of the cuts, so both origins agree.
To do that for every player would have cost them all a segment's wait.

**The cost.** VLC goes on up to 4 s later, and nginx keeps one more playlist.

**Tests.** `after_a_break_vlcs_playlist_goes_on_with_two_segments_and_takes_none_back`, and `connectors/vlc_stutters_after_half_time.py`.
