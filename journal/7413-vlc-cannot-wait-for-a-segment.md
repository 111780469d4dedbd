# 7413. VLC cannot wait for a segment

**Found by** the outside check of 0.7.0, connectors 7. Through the proxy, VLC lost the second half of many segments.

**The wrong guess** was that it needs each segment earlier than the proxy reckons. With a whole segment more in reserve, four VLCs still lost 171, 121, 50 and 0 pictures of 1,200.
What fits is that VLC passes nothing to its decoder while a read is blocked, however much it has in hand, and that its decoder holds a second. That was not traced in its source.

**A hold of 250 ms at most** cured that case. But beside a CDN that was 0.4 s slow with one segment, VLC then lost half of each later one, and none directly. That hold also saved only 3%.

**The fix.** Its requests are never held. It takes what the swarm has brought when it asks, and the rest from the CDN.

**The cost.** VLC saves next to nothing near the live edge.

**Tests.** `vlc_is_not_kept_waiting_for_the_swarm_however_much_it_has_in_hand`, `connectors/vlc_loses_pictures_through_the_proxy.py`, and `connectors/proxy_plays_as_a_faulty_cdn_does.py`, which compares players beside a CDN with drawn faults.
