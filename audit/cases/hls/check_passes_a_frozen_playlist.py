"""`check` says that the edge's HLS plays, while nginx repeats an old playlist.

nginx is given a file that asks for playlists in a folder which the origin refuses, as that of release 0.5.0 does.
The control is the same check before that.
"""

import json
from pathlib import Path

from _hls import BOX, Feed, Site, clip, failed, verdict

site = Site("frozen", "--hls", pair=False)
frames = clip(90)
site.start("A")
site.nginx()
Feed(frames, site.inputs()).until(8)


def check_players() -> dict[str, str]:
    checks = json.loads(BOX.run("check", site.data("A") + "/link", "--json").stdout)["checks"]
    finding = next(it for it in checks if it["check"] == "players")
    print(finding)
    return finding


if check_players()["outcome"] != "ok":
    failed("the control did not pass")
file = Path(site.data("A"), "edge-nginx.conf")
if "/shared/$swarmcast_playlist" not in file.read_text():
    failed("nginx's file no longer names that folder")
file.write_text(file.read_text().replace("/shared/$swarmcast_playlist", "/other/$swarmcast_playlist"))
site.nginx()
verdict(check_players()["outcome"] != "failed", "whether check fails a playlist that stands still")
