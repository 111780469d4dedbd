"""Two matches share one nginx, whose log is rotated and compressed. A match's bill is not its own lines (P192).

The players of one come and go before those of the other, and the log is rotated between. So each file is one match's.
The last report also names a copy of one file, and an empty log must be queried. The control is that both were watched.
"""

import gzip
import json
import signal
import time
from pathlib import Path

from _hls import BINARY, Player, clip, failed, get, path, served, sh, verdict

clip(60)
site, derby = served("site", "--hls", pair=False)
encoders = [site.publish(it) for it in (derby, site.stream("add cup"))]
log = Path(path("site-nginx"), "swarmcast.log")
time.sleep(8)
# What came before the first match may be another server's.
log.write_bytes(b"")
get(f"{site.edge}/none")


def watch(name):
    """The bytes that nginx has logged of it."""
    players = [Player(f"{site.edge}/{name}/hls/master.m3u8", site.address(it), seconds=10) for it in (1, 2)]
    [it.join(60) for it in players]
    time.sleep(2)
    if not all(it.frames for it in players):
        failed(f"{name} was not watched")
    return sum(int(it[2]) for it in site.edge_log() if it[4] != "/none")


def billed(folder, more=""):
    return json.loads(sh(f"{BINARY} report {site.data('A')}/{folder} --json --edge-log {log}* {more}"))["edge_bytes"]


logged = [watch("derby")]
said = sh(f"{BINARY} report {site.data('A')} --edge-log /dev/null 2>&1")
of_no_match = sum(int(it[2]) for it in site.edge_log()) - logged[0]
Path(f"{log}.1.gz").write_bytes(gzip.compress(log.read_bytes()))
log.rename(path("copy"))
site.process["nginx"].send_signal(signal.SIGUSR1)
time.sleep(1)
logged.append(watch("cup"))
logged.append(sum(logged) + of_no_match)
bills = [billed("streams/derby"), billed("streams/cup"), billed("", "--edge-log copy")]
verdict(
    bills != logged or "only 0%" not in said,
    f"the two matches and the server were billed {bills}, and nginx logged {logged}. Of no log it said: {said[:40]}",
)
