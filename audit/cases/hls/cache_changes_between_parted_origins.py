"""An edge that turns from one parted origin to the other is given numbers again, for other segments (P280, P281).

The origins are parted at 14.5 s, and each then has a player of its own. From 26 s the edge cannot reach the first.
The control is the time before that.
"""

from _hls import Feed, Player, Site, clip, failed, lacking, sh, spans, verdict

frames = clip(50)
site = Site("flip", "--hls --rewind 1h")
site.start("A")
site.start("B")
site.nginx()
feed = Feed(frames, site.inputs())
player = Player(site.edge + "/hls/master.m3u8", site.address(1))
feed.until(14.5)
site.part()
feed.until(18)
Player(site.url["B"] + "/hls/master.m3u8", site.address(2))
feed.until(26)
if player.faults or lacking(player.frames, 10, 20):
    failed(f"before the edge turned, its player got {spans(player.frames)} and saw {player.faults}")
rule = "type filter hook input priority 0; tcp dport 7350 reject with tcp reset;"
sh(f"{site.enter['A']} nft 'table ip edge {{ chain in {{ {rule} }}; }}'")
feed.until(46)
print(f"the player got {spans(player.frames)}, and saw {player.faults}")
is_wrong = player.faults or player.frames != sorted(set(player.frames)) or lacking(player.frames, 32, 40)
verdict(is_wrong, "the playlist contradicted itself, or the player repeated video or stopped")
