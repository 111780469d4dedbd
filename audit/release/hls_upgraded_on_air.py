"""A pair with `--hls` is upgraded on air, as operating.md says: the standby first, and then the origin that is
broadcasting. ffmpeg plays the HLS through an nginx that has both for upstreams. It must show no picture twice, and
skip none. Control: both stay on the old release.

    hls_upgraded_on_air.py NEW_PROGRAM OLD_PROGRAM

Run it as root, from the root of a checkout. It exits as the scripts in audit/cases do.
"""

import os
import sys

sys.path.insert(1, os.path.abspath("audit/cases/recording"))
from _store import BOX, PORTS, Clock, Film, failed, footage, frames_of, pair, path, repeats, runs, verdict  # noqa: E402

SECONDS, NEW, OLD = 44, BOX.program, os.path.abspath(sys.argv[2])
film, frames = Film(footage("film.ts", SECONDS, kbit=200)), frames_of("film.ts")
BOX.program, pairs, fronts, servers = OLD, {}, {}, ""
for tag, flags in (("control", ("--rewind", "1h")), ("rewind", ("--rewind", "1h")), ("plain", ())):
    a, b = pairs[tag] = pair(tag, [("--hls", "--end-after", "3", *flags)] * 2, (next(PORTS), next(PORTS)))
    fronts[tag] = next(PORTS)
    servers += f"""upstream {tag} {{ server 127.0.0.1:{a.port} max_fails=0; server 127.0.0.1:{b.port} backup; }}
        server {{ listen {fronts[tag]}; location / {{ proxy_pass http://{tag}; proxy_set_header Host $http_host;
        proxy_next_upstream error timeout http_503; proxy_buffering off; }} }}"""
with open(path("nginx.conf"), "w") as file:
    file.write(f"daemon off; pid nginx.pid; events {{}} http {{ access_log off; {servers} }}")
BOX.spawn("nginx", ["nginx", "-e", "stderr", "-p", BOX.folder, "-c", "nginx.conf"])


def restart(side):
    for tag, both in pairs.items():
        BOX.program = OLD if tag == "control" else NEW
        both[side].stop(), both[side].start()


clock = Clock()
[clock.feed(it, frames) for both in pairs.values() for it in both]
clock.until(6), restart(1), clock.until(12)
play = "ffmpeg -i http://127.0.0.1:{}/hls/master.m3u8 -c copy -flush_packets 1 {}.ts"
players = [BOX.spawn(tag + "-player", play.format(port, tag).split()) for tag, port in fronts.items()]
clock.until(24), restart(0), clock.until(SECONDS + 2), BOX.stop(*players)

harm = {}
for tag in pairs:
    pictures = [it for it in film.pictures(tag + ".ts") if it >= 0]
    skipped = max(pictures) - pictures[0] + 1 - len({it for it in pictures if it >= pictures[0]})
    print(f"{tag}: the player showed {runs(pictures)}")
    if repeats(pictures) or skipped > 2 or max(pictures) < len(frames) - 200:
        harm[tag] = f"{repeats(pictures)} pictures twice, {skipped} skipped, and the last is {max(pictures)}"
if "control" in harm:
    failed("the control's player did not play straight on")
verdict(harm, f"what the upgrade did to players: {harm}")
