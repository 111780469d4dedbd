"""The origin must follow a playlist that hls.js plays, or else name the line that it cannot read.

Each trigger strays a little from the standard, as real packagers do. Control: a strict playlist.
"""

from _feeds import begin, in_chromium, sandbox, together
from _upstream import follow, serve

FORMS = {
    "strict": ("", ""),
    "space-after-comma": (",BANDWIDTH", ", BANDWIDTH"),
    "space-after-colon": ("#EXTINF:", "#EXTINF: "),
    "decimal-bandwidth": ("=400000", "=400000.0"),
    "decimal-target": ("TARGETDURATION:2", "TARGETDURATION:2.0"),
    "trailing-spaces": ("\n", " \n"),
}
box = begin()
url = serve(box, lambda form, name, _, body: (
    200, {}, body.decode().replace(*FORMS[form]).encode() if name.endswith("m3u8") else body
))  # fmt: skip
played = in_chromium(box, 10, *[f"hls.js={url(it)}" for it in FORMS])
followed = together(*[lambda it=it: follow(box, it, url(it)) for it in FORMS])
faults = []
for form, player, (made, troubles) in zip(FORMS, played, followed, strict=True):
    print(f"{form}: hls.js showed {player['pictures']} pictures; the origin made {made} generations: {troubles}")
    is_named = any("EXT" in it or "line" in it for it in troubles)
    if player["pictures"] > 25 and not is_named and (made < 20 or any("stopped growing" in it for it in troubles)):
        faults.append(form)
if "strict" in faults or played[0]["pictures"] <= 25:
    sandbox.failed("the control did not play")
sandbox.verdict(faults, f"playlists that are misread: {faults}")
