"""With `--end-after`, a broadcast ends once its encoder has been away for that long (P41), and the replay then has all
that viewers were sent. `lone`, `first`: the origin on air restarts during that wait, alone or beside a standby. `both`:
a pair restarts just before the encoder leaves, and is sent the rest by `swarmcast send`. Control: no fault."""

import time
from pathlib import Path

from _hls import BINARY, BOX, Site, clip, failed, frames_in, hls_replay, path, spans, spawn, together, verdict

KEY, SECONDS = "0123456789abcdef0123", 12
clip(SECONDS)


def trial(name: str, lost: str, dies: float, returns: float) -> bool:
    """Returns whether the broadcast has failed to end."""
    site = Site(name, f"--input-key {KEY} --hls --rewind 1h --end-after 6", pair=name != "lone")
    machines = "AB" if site.pair else "A"

    def start(some: str) -> None:
        for it in some:
            site.start(it, source=f"rtmp://{site.ip[it]}:1935")

    def at(second: float) -> None:
        time.sleep(max(0.0, began + second - time.time()))

    start(machines)
    site.nginx()
    viewer = BOX.watch(f"{name}-viewer", Path(site.data("A"), "link").read_text().strip())
    targets = " ".join(f"--to rtmp://{site.ip[it]}:1935/live/{KEY}" for it in machines)
    feed = f"ffmpeg -v error -re -i clip.ts -c copy -f flv - | {BINARY} send --input - {targets}"
    spawn(f"{name}-send", ["sh", "-c", feed])
    began = time.time()
    at(dies)
    for it in lost:
        site.kill(it)
    at(returns)
    start(lost)
    at(SECONDS + 35)
    played = frames_in(Path(path(f"{name}-viewer.ts")).read_bytes())
    replay, playlist = hls_replay(f"{site.edge}/hls/master.m3u8", site.address(1))
    has_ended = playlist.is_ended and viewer.poll() == 0
    print(f"{name}: a viewer played {spans(played)}, the replay has {spans(replay)}, ended: {has_ended}")
    return not has_ended or not set(played) <= set(replay)


TRIALS = [("control", "", 0, 0), ("lone", "A", 14, 15), ("first", "A", 14, 15), ("both", "AB", 11.3, 14)]
control, *faults = together(*(lambda it=it: trial(*it) for it in TRIALS))
if control:
    failed("the broadcast did not end with no fault")
verdict(any(faults), f"the broadcast did not end after {sum(faults)} of {len(faults)} restarts")
