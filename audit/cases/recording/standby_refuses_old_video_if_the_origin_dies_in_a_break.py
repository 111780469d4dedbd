"""A pair has `--rewind`. The encoder stops, as at half time, or at full time before the broadcast is ended. The origin
that was on air is then killed. Within 30 s the standby must lease the old video, all of which it has.
`origin`: two plain origins. `serve`: two servers. Controls: the encoder goes on while the origin is killed.
"""

import os
import sys
import threading
import time

sys.path.insert(1, os.path.abspath("audit/cases/serve"))
from _serve import BOX, clip, encode, failed, get, pair, path, sh, spawn, stop, verdict, wait_for  # noqa: E402

clip("clip.mp4", 70), clip("clip.ts", 70)
results = {}


def judge(tag, addresses, prefix, kill):
    def ask(address):
        return get(address, f"{prefix}/rewind/lease?at=0&rendition=0")

    time.sleep(14)
    if ask(addresses[0])[0] != 200:
        return print(f"{tag}: the first server gave no lease")
    kill()
    began = time.time()
    wait_for(lambda: time.sleep(0.5) or ask(addresses[1])[0] == 200, 30)
    results[tag] = ask(addresses[1])[0], round(time.time() - began, 1)


def served(tag, nth, seconds):
    first, standby = pair(tag, nth, "--rewind", "1h")
    match = first.add("cup")
    # Somebody is waiting for the second half.
    BOX.watch(tag + "-viewer", match["link"], output="/dev/null")
    encode(tag + "-encoder", match, seconds=seconds)
    judge(tag, [first.address, standby.address], "/cup", first.kill)


def plain(tag, port, seconds):
    addresses, origins = [f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}"], []
    for nth, role in enumerate(["--standby", "--standby-for"]):
        nth and sh(f"mkdir {tag}-1 && cp -p {tag}-0/key {tag}-1")
        flags = f"--listen {addresses[nth]} {role} {addresses[1 - nth]} --dashboard 127.0.0.1:{port + 2 + nth}"
        flags += f" --input udp://127.0.0.1:{port + 4 + nth} --cap 100Mbit --rewind 1h"
        origins.append(BOX.origin(f"{tag}-{nth}", *flags.split())[0])
    outputs = "|".join(f"[f=mpegts]udp://127.0.0.1:{port + 4 + nth}?pkt_size=1316" for nth in (0, 1))
    spawn(
        tag + "-encoder",
        [*f"ffmpeg -v error -re -i {path('clip.ts')} -t {seconds} -map 0 -c copy -f tee".split(), outputs],
    )
    judge(tag, addresses, "", lambda: stop(origins[0]))


jobs = [(served, ("control-serve", 1, 65)), (served, ("serve", 3, 10))]
jobs += [(plain, ("control-origin", 7500, 65)), (plain, ("origin", 7510, 10))]
threads = [threading.Thread(target=job, args=arguments, daemon=True) for job, arguments in jobs]
[it.start() for it in threads], [it.join(100) for it in threads]
for tag, (status, seconds) in sorted(results.items()):
    print(f"{tag}: the standby answers {status}, {seconds} s after the kill")
refused = sorted(tag for tag, (status, _) in results.items() if status != 200)
if len(results) < len(jobs) or any(it.startswith("control") for it in refused):
    failed("a control gave no lease")
verdict(refused, f"standbys that still refuse old video after 30 s: {refused}")
