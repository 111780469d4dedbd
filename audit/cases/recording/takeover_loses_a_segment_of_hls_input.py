"""An origin and its standby follow HLS in segments of 6 s, and the origin is killed in the middle of one, or near its
end. The export of both folders lacks all of that segment, though both had fetched it. Control: nothing is killed."""

import os
import shutil

from _hls_input import Site, exported, segments, together
from _recording import PORTS, Film, failed, footage, path, runs, verdict

film = Film(footage("film.ts", 36))
entries = segments("film.ts", 6)


def follow(tag, killed_at):
    site, ports = Site(entries, 6), (next(PORTS), next(PORTS))
    origin = site.origin(f"{tag}-a", "--standby", f"127.0.0.1:{ports[1]}", port=ports[0])
    os.makedirs(path(f"{tag}-b")), shutil.copy2(path(f"{tag}-a/key"), path(f"{tag}-b/key"))
    standby = site.origin(f"{tag}-b", "--standby-for", f"127.0.0.1:{ports[0]}", port=ports[1])
    if killed_at:
        site.clock.until(killed_at), origin.kill()
    site.stop_at(50, standby), site.stop_at(50, origin)


cases = {"control": None, "middle": 15, "end": 17.8}
together(follow, *cases.items())
got = {tag: film.pictures(exported(tag, f"{tag}-a", f"{tag}-b")[0]) for tag in cases}
if got.pop("control") != list(range(900)):
    failed("the control is not whole")
lost = max(900 - len(set(it) - {-1}) for it in got.values())
if any(it != sorted(set(it)) for it in got.values()):
    failed("pictures are repeated or out of order")
verdict(lost, f"up to {lost} pictures are lost: {[runs(it) for it in got.values()]}")
