"""Every media playlist has EXT-X-DISCONTINUITY before its first segment, though the video has no break.

As the window slides, the tag is put on segments that were listed without it, and leaves with no rise in
EXT-X-DISCONTINUITY-SEQUENCE (RFC 8216, 6.2.1 and 6.2.2). Release 0.5 wrote none, so an upgrade on air also changes the
discontinuity number of every segment. The control is that the player's video has no break.
"""

from _hls import Feed, Player, Site, clip, failed, spans, verdict

frames, site = clip(44), Site("plain", "--hls", pair=False, edge=False)
site.start("A")
feed = Feed(frames, site.inputs())
feed.until(8)
player = Player(site.url["A"] + "/hls/master.m3u8", site.address(1))
feed.until(32)
early = player.last
feed.until(40)
late = player.last
if not player.frames or " " in spans(player.frames) or late.first == early.first:
    failed(f"the video has a break, or the window did not slide: {spans(player.frames)}")
marks = [it.text.splitlines().count("#EXT-X-DISCONTINUITY") for it in (early, late)]
verdict(any(marks), f"two playlists of unbroken video, {late.first - early.first} segments apart, mark {marks} breaks")
