"""An origin that returns on a copy of its disk that is seconds old gives its playlist's numbers again (P281, P406).

The copy is from 11 s, and is put back at 19 s: in the folder's place, or over its files. There is no edge.
In the control the origin returns on its own disk.
"""

from _hls import Feed, Player, Site, clip, failed, lacking, sh, spans, together, verdict

CLIP = clip(45)


def trial(name, restore):
    site = Site(name, "--hls --rewind 1h", pair=False, edge=False)
    site.start("A")
    feed, player = Feed(CLIP, site.inputs()), Player(site.url["A"] + "/hls/master.m3u8")
    feed.until(11)
    sh(f"cp -a {site.data('A')} {name}-copy || true")
    feed.until(19)
    site.kill("A")
    sh(restore.format(data=site.data("A"), copy=f"{name}-copy"))
    site.start("A")
    feed.until(40)
    print(f"{name}: the player got {spans(player.frames)}, and saw {player.faults}")
    return player.faults or lacking(player.frames, 26, 34)


control, *others = together(
    lambda: trial("own", "true"),
    lambda: trial("moved", "rm -r {data} && mv {copy} {data}"),
    lambda: trial("overwritten", "cp {copy}/hls-index {data}/ && cp -r {copy}/log {data}/"),
)
if control:
    failed("the control's player was disturbed")
verdict(any(others), "the playlist contradicted itself, or the player stood still")
