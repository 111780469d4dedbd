"""One encoder feeds a pair through `swarmcast send`, and shows an advert twice, each time with the same timestamps
of its own. Meanwhile the origin is paused, and the standby is restarted. The export must be the match, once and in
order, or else exit with 1 (P132, P6018). Control: the adverts' timestamps go on from the match's."""

import signal
import subprocess as sp
import time

from _hls_input import together
from _playout import Playout
from _recording import BOX, FPS, KEY, PORTS, Clock, export, failed, files_of, pair, runs, verdict

playout, advert = Playout(22), range(500, 550)
match = [*range(350), *advert, *range(350, 375), *advert, *range(375, 500)]
plain = playout.play(match, start_ms=100_000)
own = [b"".join(playout.frames[nth]) if nth in advert else it for nth, it in zip(match, plain, strict=True)]
feeds = {"control": plain, "own": own}


def record(tag: str, feed: list[bytes]) -> None:
    addresses = [f"rtmp://127.0.0.1:{next(PORTS)}" for _ in "ab"]
    a, b = pair(tag, [("--input", it, "--input-key", KEY) for it in addresses])
    targets = [word for it in addresses for word in ("--to", f"{it}/live/{KEY}")]
    send = BOX.spawn(f"{tag}-send", [BOX.program, "send", "--input", "-", *targets], stdin=sp.PIPE, bufsize=0)
    time.sleep(1)
    clock = Clock()
    clock.at(12.1, lambda: (a.signal(signal.SIGSTOP), clock.until(18), a.signal(signal.SIGCONT)))
    clock.at(15.2, lambda: (b.kill(), clock.until(17.5), b.start()))
    for nth, frame in enumerate(feed):
        clock.until(nth / FPS), send.stdin.write(frame)
    clock.until(30), send.stdin.close(), clock.until(34), a.stop(), b.stop()


together(record, *feeds.items())
is_wrong = {}
for tag in feeds:
    status, said = export(f"{tag}.mp4", f"{tag}-a", f"{tag}-b")
    found = [playout.film.pictures(it) for it in files_of(f"{tag}.mp4")]
    print(f"{tag}: exit {status}, pictures {[runs(it) for it in found]}: {said}")
    is_wrong[tag], extra = found[0] != match and not status, len(found[0]) - len(match)
if is_wrong["control"]:
    failed("the control is wrong")
verdict(is_wrong["own"], f"the export has {max(extra, 0)} pictures too many, and lacks {max(-extra, 0)}")
