# 3901. An origin on an empty disk took the playlist back

**Found by** the tenth outside check. Release 0.5.0 has it too. The standby was paused for 10 s, and just before it woke the origin died and returned on an empty disk. Behind our nginx, the playlist went back by 3 to 5 segments, and its numbers then named other video.

**The cause.** nginx's tag was compared with the index only as the request came. An empty index conflicts with nothing. The request then waited until the standby's old index had been copied, and was answered from that.

**The fix.** The tag is compared again with the index from which the answer was written. If the cache is ahead, numbers jump, or the request is left to the origin that broadcasts.

**Cost.** None.

**Tests.** `a_cache_that_waits_while_an_old_index_is_copied_is_given_no_number_again`, `core/empty_origin_copies_an_old_playlist.py`.
